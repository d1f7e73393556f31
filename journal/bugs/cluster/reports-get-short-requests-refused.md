# Reports got the short requests of their partition refused

Found by an independent tester (a model). Beside 48 connections of 30 ms reports, 64 of 135 single-row requests got `40001`. A regression from [the limit on long statements](overload-of-long-statements-waits-10-seconds.md), in no release.

**Cause.** The limit blocked the partition's whole queue while most of its starts were long. The block itself kept the short starts few, so it never ended. Its test submitted short tasks at a fixed rate, and to an empty queue.

**Fix.** The limit is removed. Restricting it to statements that were predicted to be long repaired this case, but [caused another](reports-starve-queries-of-other-partition.md).

**Cost.** An overload of long statements was not refused, until [a third design](overload-of-long-statements-waits-10-seconds.md) divided run time among statements and partitions.

**Test.** `admission.TestReportsGetNoOtherRequestsRefused`.
