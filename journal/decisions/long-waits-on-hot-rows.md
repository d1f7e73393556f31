# Waits of 10 s and more with 600 connections

Subject: Locks and commits

An independent tester (a model) ran 600 connections with transfers among 200 accounts, more than half of them interactive. Without faults, 390
statements took over 10 s, and the longest 26 s. With faults it took 77 s. With only one-request transactions, none took over 2.2 s.

**Cause.** Queues, not deadlocks. A temporary trace of every wait showed that each of these put a transaction at the end of a queue again:

- A counter update fell back to an exclusive lock: 24.6 s behind 69 waiters, then 15.2 s behind 156 for the same row.
- The server retried it, or the partition moved or failed over. With faults, the slowest request waited five times for one row, 71 s in all.
- It needed its second account. It held the first meanwhile, which is what made the queues of the low accounts so slow.

**Fix.** A row's queue is ordered by the age of the transaction's first attempt, as the queues of ranges are. Holders of a weaker lock on
the row still come first; among them the latest came first, and they are ordered by age too. Advisory locks keep arrival order, because two
old transactions could pass one between them without end.

| One run each, on a busy machine | Longest statement | Over 10 s | Transactions |
|---|---|---|---|
| 45 s, arrival order | 40.2 s | 629 | 60,470 |
| 45 s, by age | 3.9 s | 0 | 88,238 |
| 80 s with random pauses, kills and scaling, arrival order | 74.2 s | 895 | 68,262 |
| The same, by age | 6.8 s | 0 | 118,745 |

The load's checker found no violation in any run. The runs by age preceded the change among holders. After it, another 50 s with faults
had 52,391 transactions and a longest statement of 9.96 s, so the queues themselves can still take seconds.

**Cost.** A transaction that began earlier overtakes one that has waited longer, unlike in PostgreSQL. Joining a queue compares with each younger waiter.

**Test.** `sim.TestRetriedWaiterKeepsItsPositionInQueueOfRow`.
