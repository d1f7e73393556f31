# An idle transaction retains old versions without a bound

Found by an independent tester (a model). Beside one idle transaction, 22 updates of a 20 MB table kept 423 MiB on a node of 128 MiB. An
idle transaction with spilled files kept every later file.

## Cause

Only versions that were superseded within one flush counted. Separately, a spill's files held the node's upload watermark until its
transaction ended.

## Fix

Each commit also adds an estimate of what it supersedes, from the rows that it read under exclusive locks, and the larger of the two counts
decides. Counting all written bytes was rejected, because a load of new rows would take snapshots that retain nothing.

A checkpoint lists the uploaded files of open transactions, which protects them like any other, and the watermark passes them. Both are read
in one critical section. Aborting an idle transaction with a spill was rejected: the input of a `COPY` cannot be read again. Cost: a field
in the checkpoint.

`TestIdleTransactionRetainsBoundedStorageAcrossIngests` shows both.
