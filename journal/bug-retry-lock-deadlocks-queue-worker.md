# A retry lock deadlocks the workers of a queue (open)

Found by an independent tester (a model).

**Symptom.** Six workers claim the first open job with `FOR UPDATE` and a row limit of 1, and update it. Up to 9 of 90 updates get `40001` for a
deadlock. With `LIMIT 1`, `f724672` has that too (up to 3 of 90). With a row limit it had none, because it
[locked every row](bug-volatile-portal-runs-past-row-limit.md). `SKIP LOCKED` had none in either version.

**Cause.** After two conflicts, a worker's scan takes a range lock, and the worker then waits for the first row. The holder of that row has
scanned without a lock, and its update waits for the range. Most failures occur before the plan has learned to lock its scan.

**Attempt.** Forbidding implicit locks for such a portal removed the deadlocks of six workers, but with 32 workers 15 of 192 transactions
failed with conflicts in the claim, against none.

**Rejected.** Locking the range from the first execution would block the writers of rows that are never fetched.

**Test.** `TestKnownBugRetryLockDeadlocksQueueWorker` in `internal/proxy`.
