# Learned read locks failed transactions that only read

**Found by** an independent tester (a model), on real processes with default settings, before a release.

**Symptom.** Six buyers read a stock level and wrote an order, and two payments changed stock levels in key order. Two reports ran the buyers' `SELECT` after
a plain `BEGIN`, and never wrote. One report first counted the orders. Transactions that got `40001` in one run of 15 s each, on a busy machine:

| | Buyers | Payments | Report of stock | Report of orders and stock |
|---|---|---|---|---|
| Before [these locks](../../decisions/locking-reads.md) | 295 of 714 | 0 of 229 | 0 of 139 | 0 of 95 |
| With them | 6 of 587 | 11 of 197 | 6 of 95 | 88 of 101 |
| With the fix | 3 of 605 | 0 of 196 | 0 of 99 | 0 of 99 |

**Cause.** The buyers' conflicts made the statement lock for everyone. A locking read advances the snapshot, which fails if an earlier read has changed.
A report that held one lock and waited for a second also deadlocked with a payment. The first effect was known, but its rate had not been measured.

**Fix.** The statement locks only where that cannot fail a reader visibly: in the first request, which the server repeats, as the first read, or after a write or an exclusive lock.
`TestReaderThatSharesStatementWithFailedWriterKeepsItsSnapshot` fails without it.

**Cost.** A transaction that reads another row, then the busy one, and only then writes, gets its conflicts again unless it sets `spate.locking_reads`. Vendure still completes
39 of 40 checkouts, in three runs each with and without the fix. Reading at the old snapshot after a failed advance would serve both; it was not built, and would not prevent the deadlocks.
The update locks that follow eight conflicts are unchanged, and can still fail a reader.
