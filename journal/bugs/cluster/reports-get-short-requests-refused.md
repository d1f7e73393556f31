# Reports got the short requests of their partition refused

Found by an independent tester (a model). Beside 48 connections of 30 ms reports, 64 of 135 single-row requests got `40001`. A regression from [the limit on long statements](overload-of-long-statements-waits-10-seconds.md), in no release.

**Cause.** The limit blocked the partition's whole queue while most of its starts were long. The block itself kept the short starts few, so it never ended. Its test submitted short tasks at a fixed rate, and to an empty queue.

**Fix.** Only statements that are predicted to be long wait, in a queue of their own. All 200 short requests succeed, with a median of 34 to 40 ms.

**Cost.** Statements without a prediction are not limited.

**Test.** `admission.TestShortTasksPassOverloadOfLongOnes`.
