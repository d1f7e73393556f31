# Only requested locks change results

Subject: Locks and commits

**Problem.** Found by an independent tester (a model): 137 of 200 buyers were told "sold out" with 437 seats free, because `SKIP LOCKED` skipped the rows
that a retry had only read. `CREATE INDEX CONCURRENTLY` did the same. An [earlier fix](../bugs/locks/automatic-locks-change-results.md) had covered learned locks alone.

**Rule (I16).** `Origin.IsRequested` is the one property that `NOWAIT`, `SKIP LOCKED`, `lock_timeout` and `pg_try_advisory_*` test. An index build marks its whole transaction instead.

| Source | Now |
|---|---|
| A retry's reads, also summarized ones and the other columns of its `FOR KEY SHARE` | Preempted |
| A retry's update lock while it commits | Becomes a read lock at the prepare |
| A restarted statement; `ROLLBACK TO` in a retry | Becomes implicit |
| A locking read of an absent key, or of a row that its condition rejects | Is or becomes implicit |
| The guard of a counter update that matched nothing | Preempted |
| `ON CONFLICT DO NOTHING`, a duplicate insert | No lock; the row's existence is validated |
| A caught exception; a failed `pg_try_advisory_xact_lock` | Released |
| An index build, a read copy, a commit whose outcome is late | Awaited |

## Options for a retry's locks

| Option | False "sold out" of 200 | `40001` | The retry can starve |
|---|---|---|---|
| Skip the row, as before | 137 | 100 | No |
| Remove the lock, as for learned ones (the tester's run) | 0 | 347 | Yes |
| Wait for the retry; not built, because `NOWAIT` would wait for another client | | | No |
| **Grant the row lock, and let the write wait** | 0 | 392 | Only through another's `lock_timeout` |

PostgreSQL at `SERIALIZABLE` had 617 in the last run. Range locks already worked in the chosen way. If the retry then changes the row, the younger transaction loses a deadlock.

An index build is awaited, not preempted: a claimer could lock an index entry before its row's write waits, and would then lose a deadlock to the build.
An expired `lock_timeout` removes implicit locks. It gives the others 1.5 s more, and then reports `40001`.

**Wrong guesses.** The reports named five sources; a list of every grant gave twice as many. A coordinator's cache of locked rows hides a second locking read
from the owner, so the owner alone cannot tell whether a rejected row's lock is still needed.

**Large transactions.** Beyond 1,024 reads on a node, `DO NOTHING` at first kept a requested lock on an absent key, and so did any locking read once reads were summarized.
That bounded the reads to validate, but gave `55P03` for a row that does not exist. Those locks now have the origin `AbsentKey`: unrequested, but not validated, so an insert waits for them.
Sorted files store no origin, so a read that meets a spilled lock checks whether the row exists.

A retry with six conflicts [keeps its locks](../bugs/locks/lock-timeout-of-writers-starves-retry.md) against the `lock_timeout` of younger writers.

**Cost.** Each caught exception now releases locks. It visits only those of its block, unless the block has strengthened an older lock.

**Tests.** `internal/sim/requested_lock_test.go`.
