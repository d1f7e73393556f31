# ADD COLUMN aborted a query that had sent rows

Found by an independent tester (a model). [Holds](add-column-commits-serialization-cycle.md) caused it. The query's routine first used a whole row after the change had committed.

**Cause.** The hold asked for a restart with the new catalog, which such a query cannot do.

**Fix.** A streaming statement continues with the catalog of its snapshot. Validation still fails its transaction if that writes. It costs nothing.

**Test.** `sim.TestAddColumnAbortsNoStreamingReaderThatUsesAllColumnsLate`.
