# An overload of 40 ms queries waited for 10 s instead of being refused

Partly fixed. Found by an independent tester (a model). At twice the capacity of one core, every request that completed took 9 to 11 s. Queries of 5 ms took 250 ms, and the excess was refused.
`spate health` said `ok`, because it detects overload by refusals.

**Cause.** A preempted task counted as backlog only during its first 8 ms, so the scheduler kept starting tasks while hundreds shared the core.

**Fix.** `admission/long_backlog.go` counts all preempted tasks of a queue. Once they have been many for 2 s, and most starts are long, the queue keeps 16 of them. The excess waits and is refused like any other.
The length of a task is unknown before its start, so two rules protect short requests: a queue whose starts are mostly short is not limited, and a limited queue still starts a long task every 400 ms.

| Rejected, by calculation | Reason |
|---|---|
| A larger limit than 8 ms | 200 reports would block their queue for 200 times that limit |
| Aborting a task once it proves long | It wastes a quarter of the capacity, and fails reports that a node can serve |
| Fewer than 16 tasks | An ordinary pool of 20 connections would get refusals |

**Open.** Long statements are still admitted without that bound if they take over 400 ms, are a minority of their partition's requests, continue an open transaction, or only scan on behalf of another node.
`admission.TestKnownBugLongTasksAmongShortOnesAreAdmittedWithoutBound`.

**Cost.** More than 16 clients that keep one partition's node saturated with long statements can now get `40001`, where all of them were slow. An admitted statement takes about 16 times its CPU time.
The policy simulator does not run this code, and its `spike` is unchanged.

**Test.** `admission.TestOverloadOfLongTasksIsRefusedAndKeepsProcessorBusy`, `TestBurstOfLongTasksIsAdmitted`, `TestShortTasksPassTasksThatNeverEnd`.
