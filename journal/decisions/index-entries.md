# Index entries hold only what their key cannot restore

Subject: Planning and execution

## Problem

Every byte of a row is logged, cached and compacted, and a transaction has about 60 µs of CPU in all.

## Decision

One layout serves primary and secondary indexes (`internal/sql/table/layout.go`): the value holds the covered
columns that the key lacks, or that it does not restore exactly (numeric, floats, `char(n)`). An unsold seat
`(show_id, seat_id, tier, hold_id)` has a value of 2 bytes instead of 6 to 8. Conditions on key columns cannot be
evaluated by the owner, but those become span bounds anyway.

An insert with one secondary index and one foreign key takes 0.3 µs and no allocation to encode and queue
(`go test ./internal/sql/table -bench Insert`, on a shared AMD EPYC).

A table without a key gets 16 bytes: a counter that follows the clock, and a random process ID. A sequence would be
shorter, but would make the insert wait for a block. Random IDs would spread the load, but scans would not return
rows in insertion order, which scripts written for PostgreSQL tend to assume.

## A wrong first version

A writer deleted its row's key from a unique index that was still being built. That key can belong to another
row: row A is not yet backfilled, row B takes the same value behind the backfill, and A is deleted. The index then
lacked B. Writers now delete from such an index only an entry that is their own.
