# Counters by algebra

Subject: Locks and commits

## Problem

Escrow recognized one spelling: `c = c ± x` with `c <op> y`. With `sold + 2 <= capacity`, `COALESCE`, an `updated_at` or an upsert, a row
committed once per storage round.

## Decisions

**Linear expressions.** The planner converts a bound expression into a tree of linear operations, and each execution reduces that to factors and a
constant. It does not rearrange the SQL: `sold + 2 <= capacity` overflows where `sold <= capacity - 2` does not. Each integer operation adds a
range constraint, which is decided before the condition. NULL, a fraction of a unit, an overflow or a violated check takes the locked update, which
produces the error.

**Sums of columns.** Reading the other columns at the coordinator conflicts if they are counters too, as in `sold + held <= total`. Guards on whole sums
would need a new model, and a total for each sum. Instead the owner divides the distance to the bound among the terms, which gives the per-column
guards of `spec/escrow.pml`. Only columns that some request has added to get a share; otherwise `capacity` would withhold half of the seats.
That made needless waits, so 0.6.0 [guards whole sums](../bugs/locks/counter-update-waits-for-other-column-of-sum.md).

**Assignments** were [removed in 0.6.0](../bugs/transactions/counter-increment-lost-after-concurrent-assignments.md), so the results with `updated_at` below are
those of 0.5.0. Deltas are applied out of commit order, so each assignment carries its commit timestamp, and the transaction's ID for ties, which must be
resolved alike on all nodes.

| Rejected | Reason |
|---|---|
| The last one applied wins | Two rows could end with different winners |
| The greatest value wins | `now()` is the start of a transaction, so that is no serial order |
| An order only in deltas | A compaction can fold a delta into its row before an earlier one arrives. The row keeps 35 bytes instead. |

A prepared assignment has no commit timestamp yet, so a conflicting request waits for its outcome instead of following it. An assignment and an
addition to one column exclude each other.

**Upserts** find the existing row as `DO NOTHING` does, without a lock, and add to it.

**Transactions that use the row afterwards.** The first version made them worse. With `updated_at`, followed by `SELECT *` or a second update, they had
queued for the lock; now they aborted each other. Each coordinator therefore scores the forms of updates, and locks for those that are mostly followed
by such a use. Only reads by key count: a scan that excluded the row made later updates wait.
Starting with locks would avoid the first failures too, but a node that joins at a peak would put all its clients into one queue.

| 16 clients, 4 s, no retries | Commits, failures without scores | With scores |
|---|---|---|
| Then `SELECT *` | 139, 616 | 148, 15 |
| Then a second `UPDATE` | 69, 1,020 | 150, 15 |

## Results

Transactions per second: 64 pgbench clients, one 4 s run each on a busy machine, with the counter checked against the inserted rows. Spate has two nodes and
storage with 10 to 30 ms, which limits 64 clients to about 1,000. PostgreSQL 18 uses local fsync.

| Transaction | Before | After | PostgreSQL, read committed | Serializable |
|---|---|---|---|---|
| `sold <= capacity - 2` | 959 | 1,031 | 1,436 | 644 |
| `sold + 2 <= capacity` | 36 | 978 | 1,453 | 759 |
| `COALESCE(sold, 0) + 2` | 36 | 1,021 | 1,387 | 681 |
| Also `updated_at = now()` | 37 | 1,058 | 1,469 | 793 |
| Upsert with `updated_at` | 37 | 996 | 1,584 | 1,058 |
| `RETURNING sold` | 36 | 36 | 1,418 | 675 |
| `DO NOTHING` on an existing row, and 20 ms in the client | 677 | 702 | 2,902 | 2,925 |
| The same without that statement | 712 | 728 | 2,901 | 2,943 |
| ORM checkout with `SELECT price` | 687 | 723 | 1,077 | 215 |
| With `SELECT *` | 34 | 33 | 1,011 | 239 |
| With `FOR UPDATE` | 34 | 34 | 451 | 542 |

In the checkouts, serializable PostgreSQL fails 81 to 85% of the transactions after 10 tries, and Spate none. The three slow cases return the exact
counter to the client, which must be durable first.

## Wrong guess

The type of an expression is not that of its operation: a widening cast leaves no node, so `(small + small)::int` lost its overflow. The generated
comparison with PostgreSQL (`TestGeneratedCounterUpdatesMatchPostgres`) found that within 60 seeds.
