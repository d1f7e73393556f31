# At the memory limit, all retried imports but one are refused

Found by an independent tester (a model), in the fix for [imports above the limit](retried-imports-exceed-memory-limit-again.md). With 512 MiB and four to six retried imports of 180,000 parents, only one committed in 7 of 10 runs, although three fit.
b5ab81e3 committed two or three, at up to 524 MiB. 0.5.0 commits four, at 650 MiB.

**Cause**, by reading. Each change of the excess counts as a new measurement and refuses one import. Go's memory stays high, and keeps changing, until the first refused one has been collected.

**Open.** No fix was tried. Waiting for the end of a collection between two refusals was the earlier rule, under which the others grew further above the limit.

**Test.** `participant.TestKnownBugEachChangeOfExcessRefusesAnotherRetry`.
