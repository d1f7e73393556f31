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

## Dropped tables

The tester's script failed again once [the history](../../decisions/history.md) was on by default: 397 MiB remained. The wrong guess was a regression of the estimate. Its control, without a transaction,
keeps the same 398 MiB, and `spate status` counts them as history, because a bulk commit's files are its log. With `--history 0`, 4 MiB remain after 40 s (one run each; one further control passed at 252 MiB, which was not explained).

A variant that loads and truncates the table did show a bug: 431 MiB remained with `--history 0`. A drop supersedes no version, so neither count saw it.

**Fix.** While a snapshot holds back a dropped index, each pass of the compaction loop adds the index's size in the node's tables to the second count. It reads only cached tails and references.
Counting every byte written before a drop was rejected: a load beside temporary tables would take snapshots that retain nothing.

**Tests.** `TestIdleTransactionRetainsBoundedStorageOfDroppedTables`, `TestIdleTransactionKeepsSnapshotBesideLoadAndDropsOfSmallTables`.
