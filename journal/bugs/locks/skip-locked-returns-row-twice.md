# One SKIP LOCKED claim returned a row twice

Found by an independent tester (a model). While other sessions updated an indexed column of free seats, 12 to 18% of the claims of 20 seats held one twice, and committed.
0.4.0 does it too.

**Cause.** Such a scan has no snapshot: each batch reads the latest versions. A row whose entry moved forward was found again, and the second lock succeeded because it
was the transaction's own.

**Fix.** A scan whose index can hold a row at several positions remembers the primary keys that it has emitted. That is done at the scan, because a join may repeat a row
legitimately.

**Wrong guesses.** The first test passed without the fix, because its 1,500 entries were one batch. So did the first two generators: with many accepted rows, a claim
reaches its limit within the first batch.

**Cost.** About 70 bytes of statement memory for each row that passes the conditions of such a scan. An index whose free elements all belong to the primary key needs
none.

**Test.** `sim.TestSkipLockedReturnsMovedRowOnce`; `sim.TestGeneratedQueues`, which fails under the mutation `repeated-claim`.
