# The read-ahead of the archive counted slots, not bytes

Suspected by an independent tester (a model), who saw a controller at 644 MiB while two nodes wrote rows of 480 kB.

**Cause.** The archiver of a log, and a replication stream, fetched and decoded 64 slots at once. A slot has up to 8 MiB, also when its compressed form is small.

**Fix.** Slots reserve their decoded size, in log order, from 32 MiB for each log. A body that is an object of its own counts as much as the
previous ones until it has arrived, and at least 1 MiB.

**Regression.** It first counted as 8 MiB, so only four were fetched at once. An independent tester (a model) found that a stream then fell 11 s behind in 25 s,
with rows of 265 kB and a storage latency of 120 ms.

**Cost.** When slots grow suddenly from 1 to 8 MiB, up to 32 fetches exceed their reservations once. An exact bound needs the length in the slot's header.

**Test.** `wal.TestReadAheadEndsByBytes` and `wal.TestSmallBodiesAreReadAheadTogether`.
