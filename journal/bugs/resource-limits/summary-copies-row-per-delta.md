# A flush copied a wide row for each counter update

Suspected by an independent tester (a model), and reproduced by a developer.

**Cause.** While an old snapshot keeps the versions of a row, a flush or compaction writes summaries of them. It added each delta to the whole row, which can have 800 kB of narrow fields.

**Fix.** The deltas between two summaries are summed first, and then added to the row once. The format is unchanged.

**Test.** `lsm.TestSummariesOfWideRowNeedNoCopyPerDelta`.
