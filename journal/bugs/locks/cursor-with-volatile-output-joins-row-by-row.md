# A cursor with a volatile output joined a WITH query one row at a time

Found by an independent tester (a model). With `gen_random_uuid()` in the outer select list and no lock, a fetch of 20,000 rows took 1.4 s instead of 0.25 s.
It was a regression of the fix of cursor-over-locking-cte-returns-unlocked-rows.

**Cause.** Each `WITH` query of a volatile statement counted as one that may lock rows, and a cursor does not batch lookups above those.

**Fix.** The effects of the `WITH` query decide. They include the side effects of the queries that it reads, so one that reads a locking query still runs one row at a time.

**Cost.** None.

**Test.** `sim.TestCursorWithVolatileOutputBatchesLookups`.
