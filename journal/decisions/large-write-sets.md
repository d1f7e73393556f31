# Large write sets go to files and keep exact locks

Subject: Locks and commits

## Problem

A `COPY` may be larger than memory, and a large log record delays every other commit of its node.

## Options

1. Replace the row locks by one range lock per index when rows go to files. Two parallel loads of one table with
   random keys, or with any secondary index, would then overlap completely, and deadlock across nodes. A `COPY`
   cannot be retried by the server, because its input is gone.
2. Keep the range only as a filter, and let whoever wants a lock within it look the key up in the owner's files,
   through their Bloom filters.

## Decision

Option 2 (`internal/txn/spill.go`). Only the puts of the current statement go to files before commit, because a
savepoint can undo them only all together, and because files without tombstones can be merged into the
transaction's own scans like in-memory writes. At commit, a write set above 4 MiB goes to one more file, deletes
included, and the log record names the files.

Limits: deletes, and the writes of many small statements, stay in memory until commit and count against the
transaction size limit. A range that a large transaction is writing declines to move.

Deletes have since learned to spill too, and inserts to bypass the lock table: see [bulk-load](bulk-load.md).
