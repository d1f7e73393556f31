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

**Open.** A limit must divide run time, not starts, among partitions and among statements of different lengths.

**Test.** `admission.TestKnownBugLongTasksAreAdmittedWithoutBound`.
