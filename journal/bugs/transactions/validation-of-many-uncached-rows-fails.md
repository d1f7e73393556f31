# The validation of a range with many uncached new rows gives 40001

Open. It is the cost of the limit on what one validation loads. Others have written over half a node's memory into a range that the transaction has read, and none of those rows matches its conditions.

**Cause.** A validation holds its latches from the first read to the last. After a fetch it starts again, so it needs all blocks in memory at once.

**Rejected,** unbuilt. Recording how far each read is validated would bound the memory. But a transaction that is prepared meanwhile can commit below that mark, so a mistake there breaks serializability,
whereas this error is safe to retry.

**Test.** `sim.TestKnownBugValidationOfManyUncachedRowsFails`.
