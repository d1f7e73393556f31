# A store that became full after a scale-in blocked the collector

Found by an independent tester (a model). The history was never discarded, and nothing committed.

**Cause.** The tombstones of an ended node's ring were the collector's only PUTs that waited for space, in the one goroutine that frees it.

**Fix.** The collector's log writes go through `runWrites`, which uses [the reserve](canceled-load-keeps-store-full.md) and never waits.

**Rejected.** Deleting the entries needs no space, but would unfence their writer.

**Cost.** None.

**Test.** `sim.TestRingRetirementDoesNotBlockCollectorInFullStore`, in a store without a reserve.
