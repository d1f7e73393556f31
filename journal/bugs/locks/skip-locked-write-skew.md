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
| Those that end before their limit | 0, 0 | 6,838 and 5,845 | 4,408 and 3,857 |
| All | 0, 51 to 52 (1% of the holds) | | |

Validating all would also abort a queue's worker at nearly every insert, because a sort or a sharded index reads past the last returned row.
But validating only the exhausted ones left the same anomaly for `ORDER BY id LIMIT 1` and a released lower ID.

**Scans that reach their limit** are therefore validated too, with three savings that keep them serializable:

- Without an order, or with `ORDER BY random()`, any matching rows are a right answer, so nothing is validated.
- Neither is a claiming scan that has skipped an entry. Other plans cannot tell whether a skipped row matched, or preceded the last.
- The sort keys of the last row bound the conflicts. The owner compares a written row with them, for a sort as for a sharded index. A sort key that is an expression, or is
  missing from the scanned index, bounds nothing.

In the run above, with two seeds, 66 and 59 of about 5,040 interactive holds are retried, against 0, and no function call reaches its client with `40001`.
The wrong guess was that the savings would lower that count: the on-sale's scans already stop at their last seat, so only the second applies to them.
The validation needs no central mutex if the transaction has one node.

The generator's `claim-scans` check now covers such scans. By itself it found nothing in 150 seeds without the fix, because a release must start and commit between a claim and its commit.
With occupied low seats and a pause after the claim, it fails 1 of 100 seeds of the feature `claims` without the fix, and none of 300 with it.

A second tester found that `FOR KEY SHARE SKIP LOCKED` skipped a row whose insert was still prepared, after it had read the committed index entry on another node.
A read that does not wait for locks now waits for a prepared insert. `FOR UPDATE` skips in its unlocked fetch instead, and still duplicated 21 to 29 of 80 rows;
its validation now counts such an insert as missed (`sim.TestUnlockedFetchOfCommittingInsertConflicts`).

**Cost.** A queue that is nearly empty. With 2 producers and 6 workers that poll without a pause, for 8 s:

| After a missed row, the statement | Jobs with interactive `LIMIT 1` | With interactive `LIMIT 10` | With one statement |
|---|---|---|---|
| Continues (f32a0160) | 235 to 240 | 252, no `40001` | 245 to 251 |
| Locks its range at once | 149 | 149, 13 `40001` | 213 |
| **Waits, and locks from the third conflict** | 200 | 171, 76 `40001` | 233 |

A third found that a read by key skipped a locked row whose committed version did not match, so the holder's update was no conflict. The owner now tests the conditions first.

It cannot test an `OR` or an expression. Such a scan of one table now returns locked rows (`kv.LockedRows`), and each is validated by a read of its own unless the query then tries
to lock it. That costs a lock attempt for each matching locked row. In one simulated run of 16 clients with 10 claims each, an `OR` and `LIMIT 1`:

| Order | Before: ms, failed claims | After |
|---|---|---|
| None | 654, 0 | 777, 0 |
| `id` | 694, 0 | 735, 0 |
| `-id`, which bounds nothing | 636, 79 | 550, 101 |

The same tester found that an update's index entry can commit before its row, which the claim then skipped (30 of 2,000 races). The fetch now has all plain conditions, and waits for a prepared match.

## One rule

Each of those fixes named a case in which a scan must return locked rows, and left others: a join, a subquery, a routine, a volatile condition such as `clock_timestamp()`,
an expression index, an entry that another query had claimed. The default is now reversed. **A locked row counts as skipped only if the query accepts its committed
version**, and a scan returns it unless the planner proves that the owner tests every condition.

| Option | Result |
|---|---|
| Skip the row untested, and validate its columns | Rejected unbuilt: it misses a holder that changes only the other table |
| Evaluate the query on locked rows | Serializable, but `NOT EXISTS (SELECT FROM sales ...)` reads what each holder writes, so concurrent claims conflict |
| Tag reads by row, and drop those of skipped rows | Rejected unbuilt: batches, hash tables and cached subqueries share reads between rows |
| **Test locked rows first, without validation** | Chosen, on top of the second; switch `LockedRowFilter` |

The test is the `FROM` clause with a batch of locked rows in place of the table. It runs in a frame of its own, so nothing that it caches reaches the query. An accepted row is skipped
without a lock attempt. Any other enters the query, whose validated reads reject it.

A holder's commit can be visible on one node while its lock remains on another. So the owner stamps a locked row with a timestamp below that commit, and a test that has read a newer
version does not count. A lock attempt that rests on more than the row itself (another table, an index entry, the snapshot of `FOR KEY SHARE`) waits for a prepared holder, unless that
deletes the row or makes it fail the plain conditions, as a claim does.

The generator had missed the bug twice: its claims had one spelling, and its check accepted any lock as the reason for a skipped seat. A lock now counts only if the seat was free under it.
That alone found nothing in 100 seeds, because concurrent claims could explain every missed seat. With sections of one seat, one release and one claim, 6 of 25 seeds fail without the fix.

At first the test needed a `FROM` clause of tables alone. Functions and `VALUES` are now allowed too (`sim.TestClaimsThatJoinFunctionOrValuesIgnoreSkippedRows`).

**Open.** A claim that joins a subquery, has a condition with side effects, or looks its rows up by the primary keys of a join, gets no such test, and so conflicts with the holders of its skipped rows.
The test would repeat the side effects, and plan the subquery twice. A batched lookup has no step for it, and a nested loop in its place would take a round trip for each locked row
(`TestKnownBugClaimsThatJoinSubqueryConflictOnSkippedRows`).

**Tests.** `internal/sim/rejected_locked_row_test.go`, `internal/sim/ordered_claim_test.go`, `sim.TestExhaustedSkipLockedScanIsSerializable`, `sim.TestExhaustedSkipLockedScanIgnoresOtherClaims`, `sim.TestExhaustedSkipLockedScanWaitsForCommittingMatch`.

**Open.** A sort key that bounds nothing makes a claim conflict with the insert of a row that sorts later: `sim.TestKnownBugClaimOrderedOutsideItsIndexConflictsWithLaterJob`. No fix was attempted.
