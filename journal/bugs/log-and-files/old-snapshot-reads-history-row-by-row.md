# An old snapshot waited for storage once per row

Found by an independent tester (a model). Beside large writers, a read of 3,000 wide rows was still running after 40 s.

**Cause.** Older versions of a wide row lie in separate history blocks, and a scan stopped at the first one that was not cached. The
simulator shows this; that it caused the tester's stall is inferred from the workload.

**Fix.** After such a miss, the scan also collects those of the next 64 keys. In the simulator, 1,000 rows take 0.4 s instead of 22 s.

**Cost.** A scan with a small limit can load blocks that it does not need.

**Test.** `sim.TestOldSnapshotLoadsHistoryOfManyRowsAtOnce`.
