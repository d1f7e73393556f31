# Reports on one partition got the queries of other partitions refused

Found by an independent tester (a model). Beside 24 connections of 200 ms reports, 98 of 126 queries of 15 ms on another partition got `40001`. A regression from [the limit on long statements](overload-of-long-statements-waits-10-seconds.md), in no release.

**Cause.** All statements that were predicted to take 8 ms or more shared one FIFO queue and 16 slots, which the longest ones held. The limit's tests used only one partition.

**Fix.** The limit is removed, since this was its second regression. Long statements still count in the load of their partition.

**Cost.** An overload of long statements was not refused, until [a third design](overload-of-long-statements-waits-10-seconds.md) divided run time among statements and partitions.

**Test.** `admission.TestReportsGetNoOtherRequestsRefused`.
