# A later failure undid pg_advisory_unlock

Found by an independent tester (a model).

**Symptom.** After a timeout or `40001` later in the query string, the session still had the lock. A completed `PREPARE` was
undone too.

**Cause.** A failure reverted the lock changes, and replaced the results, of its whole request.

**Fix.** Only the changes of the failing statement are reverted. After a cancellation or timeout, the results of completed
statements are confirmed and delivered.

**Cost.** That confirmation can delay a cancellation by up to 500 ms.

**Test.** `TestCompletedLockCallsOutliveLaterFailure` in `internal/proxy`. `TestTranscripts` in `internal/proxy`, with
PostgreSQL's answers in `testdata/error_order.txt`.
