# Counter updates that assigned different columns took a node to twice its memory limit

Found by an independent tester (a model). 128 clients added to one counter and each assigned 480 bytes to one of 60 other columns. A node of 128 MiB took up to 273 MiB.

**Cause.** With each delta the memtable stores the sum of all deltas of its row, here 30 KB, while the flush trigger counted the 550 logged bytes. Counter updates also
did not wait for an overdue flush, as other writes do. Only the first write of a transaction waits, so one that began with a counter update never did: another tester took a node
of 128 MiB beyond 384 MiB while uploads were throttled (counter-update-bypasses-flush-stall).

**Fix.** A delta [has only additions](../transactions/counter-increment-lost-after-concurrent-assignments.md), so a sum has at most 12 bytes for each counter of the row.
A transaction's first counter update waits while a flush is overdue.

**Cost.** Counter updates stall with all other writes while storage cannot take a flush.

**Test.** `sim.TestCounterUpdateWaitsForOverdueFlush`, and those of the removal.
