# The read-ahead of the archive counted slots, not bytes

Suspected by an independent tester (a model), who saw a controller at 644 MiB while two nodes wrote rows of 480 kB.

**Cause.** The archiver of a log, and a replication stream, fetched and decoded 64 slots at once. A slot has up to 8 MiB, also when its compressed form is small.

**Fix.** Slots reserve their decoded size, in log order, from 32 MiB for each log. A body that is an object of its own counts as 8 MiB until it has arrived.

**Cost.** At most four such bodies of one log are fetched at once.

**Test.** `wal.TestReadAheadEndsByBytes`.
