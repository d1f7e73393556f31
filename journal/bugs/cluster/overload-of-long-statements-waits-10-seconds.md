# An overload of 40 ms queries waited for 10 s instead of being refused

Partly fixed. Found by an independent tester (a model). At twice the capacity of one core, every request that completed took 9 to 11 s. Queries of 5 ms took 250 ms, and the excess was refused.
`spate health` said `ok`, because it detects overload by refusals.

**Cause.** A preempted task counted as backlog only during its first 8 ms, so the scheduler kept starting tasks while hundreds shared the core.

**Fix.** `admission/long_backlog.go` predicts that a statement is long once eight runs in a row were. When such runs have overloaded the node for 2 s, further ones get a queue of their own, which keeps 16 in progress
and starts at least one every 400 ms. The excess is refused after 500 ms. That queue uses no credits, which would hold up the partition's other requests.
The case then took 1.8 s at full capacity, on a machine so busy that a query took 82 ms.

The first fix [got short requests refused](reports-get-short-requests-refused.md).

| Rejected, by calculation | Reason |
|---|---|
| A larger limit than 8 ms | 200 reports would block their queue for 200 times that limit |
| Aborting a task once it proves long | It wastes a quarter of the capacity, and fails reports that a node can serve |
| Fewer than 16 tasks | An ordinary pool of 20 connections would get refusals |

**Open.** Long statements are still admitted without that bound if they take over 400 ms, or have no prediction: those of the simple query protocol, those that are sometimes short, those that share a request or continue a transaction,
and scans on behalf of another node. `admission.TestKnownBugUnpredictedLongTasksAreAdmittedWithoutBound`.

**Cost.** More than 16 clients that keep a node saturated with long statements can now get `40001`, where all of them were slow. An admitted statement takes about 16 times its CPU time.
The policy simulator does not run this code. [The spike on real processes](../../decisions/cost-of-fixes-in-0.6.0.md#the-load-policies) was measured with the first fix only.

**Test.** `admission.TestOverloadOfLongTasksIsRefusedAndKeepsProcessorBusy`, `TestBurstOfLongTasksIsAdmitted`, `TestOnlyStatementThatIsAlwaysLongIsPredictedLong`.
