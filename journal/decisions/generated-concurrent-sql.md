# Generated concurrent SQL

Subject: Testing

## Problem

Testers found 517 of 562 recorded bugs, because the simulator's two workloads are fixed. Thirty optimizations interact, and no test could turn one off.
CI's 400 seeds also ran with witnesses, which are off by default; now a fifth do.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Oracle | A model for each workload; a serial replay on Spate without optimizations; a replay on PostgreSQL | The second, so a new statement is one line. The same code replays on PostgreSQL. In 100 seeds that differed once: PostgreSQL ran a `LIMIT 2 FOR UPDATE` subquery again and deleted 3 rows. |
| Order of writers | A search; a marker row; commit timestamps | Timestamps, from two hooks. A marker would change which transactions use one node. A wrong order can only fail the replay. |
| Position of other transactions | Their snapshot; any position that real time allows | The latter, which needs no hook |
| `SKIP LOCKED`, `nextval` | Omit them; replay what was observed | A replay function checks the result against the history, and repeats its writes. |
| Scripts | Clients that react to results; fixed statements | Fixed, so that any subset is valid. Routines supply the branches. |
| Mix | All features; a subset per seed | A subset, and often only 3 to 12 shapes of transaction, because learned locks and predictions need repetition. Predicted reads rose from 0 to about 200 per 400 seeds. |
| Shrinking | `rapid`; removal of elements | Removal, because the others must keep their start times. Each candidate gets three schedules. 200 transactions shrank to 2 to 4 in 12 to 40 s in most cases; stalls take minutes. |

A seed takes about 1 s of CPU. Spilling is not optional, so it has only thresholds.

## Detection

The first failing seed, with each fix reverted alone and only the feature concerned, in three runs of an ordinary build:

| Reverted fix | Check | Seeds | In `scripts/check-mutations` |
|---|---|---|---|
| Retry locks hide rows | `skipped-rows` | 10, 8, 10 | Yes |
| `SELECT INTO` locks every match | `skipped-rows` | 4, 4, 4 | Yes |
| `DO NOTHING` locks the row | `skipped-rows` | 6, 6, 5 | Yes |
| A handler keeps its locks | `skipped-rows` | 10, 10, 10 | Yes |
| A stale read after a lock | `read-after-lock` | 1, 1, 1 | Yes |
| Sequence blocks per node | `sequence-order` | 7, 7, 7 | Yes |
| An index build hides rows | `skipped-rows` | 11, 7, 16 | No: too unreliable |
| An exhausted claim is not validated | `claim-scans` | None in 24, 11, none in 24 | No: too unreliable |

Before all those fixes, 26 of the first 100 unrestricted seeds failed: `read-after-lock` from seed 2, `skipped-rows` from 9, `sequence-order` from 18, and `claim-scans` at 52.
The replay shares the planner, so it cannot find a bug that remains without optimizations.

Statement coverage of 100 seeds. An independent tester (a model) measured the first row, before `txn` and `sql/query` were split.

| Workload | `txn` | `proxy` | `sql/query` | `sql/table` | `sql/ddl` | Advisory locks | Spill files | `sql/copy` |
|---|---|---|---|---|---|---|---|---|
| Fixed | 76% | 60% | 40% | 27% | 19% | 0 to 6% | 0 to 6% | 0 to 6% |
| Generated | 91% | 72% | 69% | 59% | 33% | 84% | 86% | 44% |

## Finds

In about 7,000 seeds: [two undetected deadlocks](../bugs/locks/child-hides-deadlock.md); a panic in `FOR KEY SHARE` of an absent row, 15 minutes after it was
committed; and [livelocks in the queue of a row](../bugs/locks/overtaken-oldest-waiter.md). None lost data or gave a wrong result.

Another seed allocated 118 GB. `READ ONLY DEFERRABLE` repeated a clock round without a pause while its verification failed at once. A real node leaves that loop after 1.5 s,
but virtual time stood still, and the deterministic build neither collects nor preempts. The loop now pauses for 5 ms, and `scripts/simulate` limits each process to 8 GB.

## Wrong guesses

- Without retry locks or fixed snapshots a request can starve within the server too. If others keep committing, such a script now runs again with both, and must then make progress.
- An update that changes no value logs nothing. The replay committed such a transaction too early, in 4% of seeds. It now requires that it changes nothing.
- The deterministic runtime drew equal random values at one instant, so two proxies had the same session PIDs. It now draws a sequence.
- Aborted transactions seemed too weak to check, because a counter update does not read the snapshot. All had the results of a serial order, so they are checked.
- One sequence table alone does not show disorder, because one node coordinates all its inserts.

## Checks that were omitted under faults

| Omission | Now | Result |
|---|---|---|
| `LOCK TABLE` | Generated since `5aa27462` | |
| `skipped-rows` and `claim-scans`, because a lock could outlive its transaction's reply | Checked; [such a lock changes no result](../bugs/locks/lock-of-abandoned-attempt.md) any more | 240 seeds of `claims,queues`, each with all faults, passed with 461 claims that skipped rows |
| The replay stopped at an unknown outcome | It assumes a commit, and replays again without it if a check fails | Those 240 seeds passed 3 such outcomes and stopped at 6; seeds 1 to 450 stopped at 2, and needed one second replay. |
| A session that never ended excused its seats | It fails `progress` | No seed had one |

The replay still stops where the client has missed the rows of a claim or a sequence value, because it cannot repeat their writes.
No further attempt was made on the two reverted fixes that random seeds detect unreliably. `TestConcurrentIndexBuildHidesNoRow` and `TestExhaustedSkipLockedScanIsSerializable` are their scripted tests.
