# A transaction of many counter updates ended its node

Found by an independent tester (a model). On a node of 4 GiB, a loop updated a counter and a token of 496 bytes in 570,000 rows. The node exited with `EntityTooLarge`.

**Cause.** A large transaction commits its puts by reference to files, but its deltas are always in the log record, which had no bound. Assignments made 256 MiB
reachable, and long keys do so without them.

**Fix.** Once a participant has 2 MiB of keys and deltas, its further counter updates lock their rows and become puts. The transaction therefore commits, where a limit
on the record would have refused it. This also bounds the time for which one commit applies deltas under the latches.

The only other unbounded part of a record is the list of a transaction's files, with up to 34 sample keys for each table. Beyond 128 MiB, which takes tens of gigabytes of rows with keys
of 4 KiB, the next statement gets 54000. That case was found by reading, and has only a unit test.

**Cost.** Beyond about 100,000 rows with short keys on one node, a transaction's counter updates wait for locks as ordinary updates do.

**Test.** `sim.TestManyCounterUpdatesOfOneTransactionTakeBoundedLogRecord`, `participant.TestFileReferencesThatWouldNotFitInALogRecordAreRefused`.
