# The commit of an unsorted load into many partitions ends the node

Found by an independent tester (a model). A `COPY` of 300 MB into 4,096 partitions took a node of 128 MiB to over 200 MiB at its commit, and
the node exited.

## Cause

Every spilled buffer spans all partitions, and the commit adds one reference for each pair of buffer and partition, about 500,000 here.

## Fix

A spill merges eight bulks of one level into one of the next, in the background, and a commit merges until at most 16 are left, across
savepoints. Only an index in which more than two tables overlap is rewritten, so sorted input is not. A merge keeps each key's last write,
tombstones included, and the union of its changed columns. One merge at commit was rejected: the coordinator is prepared meanwhile, and
lookups during the load would still search every bulk.

Cost: unsorted input is read and written once more for each factor of eight in its size beyond one buffer.

`TestUnsortedLoadHasFewRunsAndBatchesItsLookups` and `TestCommitMergesTheBulksOfManyStatements` show it.
