# A SKIP LOCKED scan that skipped nothing was not serializable

Found by an independent tester (a model). A buyer found no free seat and joined a waiting list, while another transaction saw the empty list and freed a seat.
Run concurrently on four nodes, 355 of 400 such pairs both committed; now none does.

**Cause.** No read of such a scan was validated.

**Fix.** A participant keeps the reads of the query apart. If the query ends before its consumer stops it, they are validated: a write conflicts if its new row matches and its
key was not skipped. A claim makes its row stop matching, so claims do not conflict. If the scan has missed a matching row of a committing transaction, the
statement waits for that outcome and runs again.

**Options.** `spate bench onsale --partitions 8`, 10 s, two seeds, on a machine at twice its load limit, so only the counts are reliable.

| Validated scans | Conflicts at 2,000/s: functions, interactive | Requests/s with 400 connections: functions | Interactive |
|---|---|---|---|
| None (f32a0160) | 0, 0 | 6,805 and 5,866 | 4,578 and 3,714 |
| **Those that end before their limit** | 0, 0 | 6,838 and 5,845 | 4,408 and 3,857 |
| All | 0, 51 to 52 (1% of the holds) | | |

Validating all would also abort a queue's worker at nearly every insert, because a sort or a sharded index reads past the last returned row.
So a query that reaches its limit treats a row that becomes available during its transaction as skipped.

**Cost.** A queue that is nearly empty. With 2 producers and 6 workers that poll without a pause, for 8 s:

| After a missed row, the statement | Jobs with interactive `LIMIT 1` | With interactive `LIMIT 10` | With one statement |
|---|---|---|---|
| Continues (f32a0160) | 235 to 240 | 252, no `40001` | 245 to 251 |
| Locks its range at once | 149 | 149, 13 `40001` | 213 |
| **Waits, and locks from the third conflict** | 200 | 171, 76 `40001` | 233 |

**Tests.** `sim.TestExhaustedSkipLockedScanIsSerializable`, `sim.TestExhaustedSkipLockedScanIgnoresOtherClaims`, `sim.TestExhaustedSkipLockedScanWaitsForCommittingMatch`.
