# CREATE INDEX CONCURRENTLY aborted writers

Found by an independent tester (a model).

**Symptom.** Writers of disjoint rows got 40001 for a deadlock.

**Cause.** The backfill waited for writers while it held or awaited a range lock, for which they waited in turn. Its retries kept
their priority, so the writers lost.

**Fix.** It lists the next keys without a lock. Each transaction then waits only for its first row, takes the others with `SKIP
LOCKED` and leaves the skipped ones to the next. It polls for the keys of a unique index. So it never waits while it holds a lock.

**Rejected.** Making the build the victim of every deadlock: it could starve under load.

**Cost.** The build reads each row twice, locks rows one by one, and needs a further transaction for each round of skipped rows.
On a busy machine, 300,000 rows took about 10.5 s in place of 5 s.

**Test.** `TestWaitingIndexBuildBlocksNoWriter`.
