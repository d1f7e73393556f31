# `CREATE UNIQUE INDEX` on unordered keys stalls beyond the cache

Found by an independent tester (a model). An index on 1 million addresses had not finished after 15 minutes on nodes of 128 MiB, which read
one block at a time.

## Cause

Each new key is searched in the statement's own files. After a miss, the batch collected the missing blocks of the partition only. With one
bulk per buffer, the filters' false positives also added up to a page for most keys.

## Fix

`collectMisses` covers the transaction's own spill and those of others, and [merges](../resource-limits/unsorted-load-references-exceed-memory.md) keep the
number of bulks logarithmic.

`TestUnsortedLoadHasFewRunsAndBatchesItsLookups` shows it, in virtual time.
