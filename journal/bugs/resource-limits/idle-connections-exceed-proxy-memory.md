# What idle connections retained had no bound in sum

Found by an independent tester (a model).

**Symptom.** Each connection could keep 128 MiB of cursor rows and parameters, and 64 MiB of statement text with syntax trees that nothing
counted. Enough idle connections exhausted the memory of a proxy.

**Cause.** All three limits were per connection.

**Fix.** Buffered rows beyond 64 MiB in sum go to one temporary file (`base/spill`). Twelve held cursors of 97 MB take a proxy to 208 MiB. For
everything else the proxy compares its live heap with the memory of its machine or container, and beyond two thirds refuses to let a connection
grow past 128 KiB.

**Rejected.** A fixed limit on the sum: connections share their queries, so their nominal sizes say little, and a large pool with a statement
cache would be refused on a machine with free memory. A file per portal: it could use up the descriptors that connections need.

**Cost.** A proxy writes up to 8 GiB to its data directory or `TMPDIR`, and a fetch of spilled rows reads at least 64 KiB. While the heap is full, further
statements and cursors get `53200`. The first version [refused too much](full-proxy-refuses-rollback-and-close.md).

**Test.** `TestRowsOfIdleCursorsLeaveMemory` and `TestProxyWithoutMemoryRefusesOnlyLargeRetention` in `internal/proxy`; the tests of `base/spill`.
