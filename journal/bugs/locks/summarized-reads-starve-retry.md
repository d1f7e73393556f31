# A retry with very many reads starved

Found by an independent tester (a model). An import with 200,000 foreign-key checks failed in all 20 attempts while unrelated
parents were inserted.

**Cause.** The retry locked each key, but beyond 16 MiB also tracked the reads as one span, which any insert between the keys
failed.

**Fix.** Beyond that size a retry keeps its locks until it ends, so those reads need no tracking.

**Rejected.** Locking the span blocks unrelated inserts, and still fails on those that commit before it widens.

**Cost.** These locks do not expire while the transaction is idle.

**Test.** `sim.TestRetryWithManyReadsDoesNotConflictWithOtherKeys`.

**Regression.** When foreign-key checks began to lock their parent, the limit of 16,384 such locks also applied to a retry, and the rest was validated as one span again. The original script found that;
the test above reads keys directly, and stayed green. A retry now has no limit (`sim.TestRetryLocksEveryParent`).
