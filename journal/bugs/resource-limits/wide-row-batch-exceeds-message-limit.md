# Wide rows cannot be read through an index

Found by an independent tester (a model). An index scan of 530 rows of 1 MiB on another node always gave 40001, and took that node to more
than twice its memory limit.

## Cause

A batch of point reads was bounded in rows only. Its owner fetched and pinned all blocks and built one reply, which exceeded the limit of a
message and closed the connection.

## Fix

One fetch collects 4 MiB of blocks, and the replies of one round end at 8 MiB, or less on a small node. A read of existence alone returns no
columns. Index scans, lookup joins and index builds consume each part before they read the next, through `kv.VisitRows`. Buffered operations
are not cut short, because their results are assumed.

`ON CONFLICT` keeps 4 MiB of the rows that it locks in advance, prefetches and scans of a spill are bounded too, and an
oversized message fails only its call.

With all of these, a node of 256 MiB still reached 390 MiB. A heap profile showed that the planner's sampler kept whole replies alive
through their keys. It copies them (`TestSamplerDoesNotRetainRows`).

Cost: a field in the protocol, and a round trip for each further part.

`TestBatchOfWideRowsIsReadInParts`, `TestPrefetchOfWideRowsIsBounded`, `TestUpsertDoesNotKeepEveryWideRow`,
`TestScanOfOwnWideRowsReadsOneBatch` and `TestOversizedMessageFailsOnlyItsCall` show it.
