# One SKIP LOCKED claim returned a row twice

Found by an independent tester (a model). While other sessions updated an indexed column of free seats, 12 to 18% of the claims of 20 seats held one twice, and committed.
0.4.0 does it too.

**Cause.** Such a scan has no snapshot: each batch reads the latest versions. A row whose entry moved forward was found again, and the second lock succeeded because it
was the transaction's own.

**Fix.** If a scan's index can hold a row at several positions, the query remembers the primary keys of the joined rows that it has locked. Only if it also joins a function or
subquery, whose rows have no key, does the scan itself remember its candidates.

The first version always did the latter. A second tester found that `ORDER BY ... LIMIT 1` over 1,000,000 jobs then failed with 54000, so that no worker could reduce the backlog
(skip-locked-row-set-exceeds-statement-memory, `sim.TestClaimOverLargeBacklogStaysWithinStatementMemory`).

**Wrong guesses.** The first test passed without the fix, because its 1,500 entries were one batch. So did the first two generators: with many accepted rows, a claim
reaches its limit within the first batch.

Random reschedules then found it in one seed of 48. Pairs of one claim and one update, 700 ms apart so that no client lags behind its partner, find it in about every second seed.

**Cost.** About 130 bytes of statement memory for each remembered row. An index whose free elements all belong to the primary key needs none.

**Test.** `sim.TestSkipLockedReturnsMovedRowOnce`; `sim.TestGeneratedQueues`, which fails under the mutation `repeated-claim`.
