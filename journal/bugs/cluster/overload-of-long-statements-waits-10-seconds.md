# An overload of 40 ms queries waits for 10 s instead of being refused

Found by an independent tester (a model). At twice the capacity of one core, every request that completed took 9 to 11 s. Queries of 5 ms took 250 ms, and the excess was refused.
`spate health` said `ok`, because it detects overload by refusals.

**Cause.** A preempted task counts as backlog only during its first 8 ms, so the scheduler keeps starting tasks while hundreds share the core.

**Failed attempts.** Both kept 16 long statements in progress after 2 s of overload, and refused the excess. Both were undone before a release, because they refused clients that had not caused the overload.

1. `6cfbbfc3` limited a partition's queue while most of its starts were long. That [got its short requests refused](reports-get-short-requests-refused.md).
2. `e492c36c` gave the statements whose last eight runs were long one queue per node. The case then took 1.8 s at full capacity, but reports [got the queries of other partitions refused](reports-starve-queries-of-other-partition.md).
   It also missed statements of over 400 ms, those of the simple protocol, and those that are sometimes short.

| Rejected, by calculation | Reason |
|---|---|
| A larger limit than 8 ms | 200 reports would block their queue for 200 times that limit |
| Aborting a task once it proves long | It wastes a quarter of the capacity, and fails reports that a node can serve |
| Fewer than 16 tasks | An ordinary pool of 20 connections would get refusals |
| Round-robin by partition among the long statements | Reports still hold the 16 slots, so another partition gets about one start per finished report |

**Fix.** `admission/long_backlog.go` counts the preempted tasks of each statement that has had a long one, by partition. They get about equal run time, so those counts divide it, and nothing is predicted.
Once 32 per core have been preempted for 2 s, a new request waits if its statement has its share of them and its partition has its part of that share. It is refused after 500 ms.
It waits outside its partition's queue, so no sender is throttled. A statement is its text without literals, which covers the simple protocol. One that is [sometimes short](short-query-refused-as-other-text.md) is exempt.

The tester's case now completes at capacity in 1.8 s. The first 2 s of an overload are still admitted whole, so those requests take up to 7 s.

| Version that failed | Symptom |
|---|---|
| Counting a task only from its eighth millisecond | The backlog delayed that moment, so a partition seemed to have no task; 1 of 90 simulated runs had 130 in progress |
| Restarting the 2 s whenever the count fell to a quarter | Tasks that share a core end together, so on real processes the limit lapsed every 10 s |
| Remembering 16 runs for "mostly short" | The reports of one pool started together, and refused clients then outnumbered the short requests |

**Cost and limits.** More than 32 connections per core that run long statements without a pause can get `40001`, as from any overload. Each statement keeps two tasks, so hundreds of different texts are not bounded,
and neither are the later requests of open transactions. A short run of a statement that is nearly always long on the same partition is refused with the others. A node hashes each statement text once.

**Test.** `admission.TestOverloadOfLongStatementsIsRefused`, `TestReportsGetNoOtherRequestsRefused`, `TestMostlyShortStatementIsNotHeld`, `TestPoolAndBurstOfReportsAreNotRefused`.
