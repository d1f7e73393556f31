# Reads that lock for applications that never retry

Subject: Locks and commits

## Problem

Vendure, like five other applications that an independent tester (a model) tried, never retries `40001`. With 10 clients it completed 23 or 24 of 40 checkouts of one product.
Every failure had one form: a transaction reads the stock level, writes an order, and meanwhile a payment changes that stock level. The reader never changes
the row, so [learned update locks](implicit-locks.md) did not apply, and they need eight conflicts anyway.

## Options

Checkouts of 40 that completed, on a busy machine. Each run starts with new plans, so nothing has been learned.

| Option | Completed | |
|---|---|---|
| Nothing | 23, 24 | |
| One conflict that the client has seen makes that plan step take shared locks | 36, 35, 35, 35, 34, 35 | Each of four coordinators needs its own conflict |
| Also the coordinator's other steps that read the same row | 36, 36, 36, 30, 32, 36 | No gain. We had guessed that several statements read the row; it was one. |
| **Also the row's owner locks it for 10 s, for steps that have no score yet** | 38, 39, 39, 39, 32, 39, 39, 39 | Those that had read the row before the first conflict still fail |
| **Also a shared lock gets its own second to wait and to last** | 39 five times | Before, it gave way to a payment that had held other locks for 1 s in the queue. That is our guess for the run with 32, which was not traced. |
| **`spate.locking_reads`: every step locks** | 40, 40 | Off by default: writers wait for readers that may never write |
| READ COMMITTED | | Not built: every transaction is serializable |

The stock was right in every run.

## Rules

A step keeps locking while its transactions write and are contended. It stops after 256 uncontended ones, or 16 that write nothing; one that only its row's owner has
made lock stops after one such reader. So a page that shows the stock does not queue with the buyers. A step whose transactions go on to change what it read takes update
locks, because two shared locks would deadlock. All these are learned locks: the read is still validated, and the lock lasts at most 1 s.

## Cost for applications that retry

Per second, with 64 clients and every table on another node; one run of 4 s each, side by side on a busy machine, before the two restrictions below.

| Script | Without | With |
|---|---|---|
| Two reads, a range of 100 and two updates, at random in 20,000 rows | 780; 805 retried | 890; 15 retried |
| `booking-overlap` | 275 | 327 |
| `false-range-conflicts` | 995 | 1,056 |
| `orm-checkout`, three modes | 35, 35, 688 | 36, 35, 666 |

TPC-C was not run.

## Defects on the way

A locking read advances the snapshot, which can fail a transaction that would never have written. The first version locked in `COPY TO`, and `TestReadersSurviveScalingBothWays` failed.
Now only a transaction of several requests locks, only the conflict of a writer counts, and an owner locks only for a transaction that has written or has read nothing else.
A reader that shared its statement with failed writers [still failed](../bugs/locks/learned-locks-fail-readers.md), and a query could [wait for each row](../bugs/locks/locking-reads-wait-per-row.md).

`TestColumnsBeyond62ConflictOnlyWithThemselves` repeats a conflict, so its reads began to lock. A read under an implicit lock was validated for all columns beyond the 62nd,
not for those that it used. That had also been true of retries.

## Rules and thresholds of 0.5.0

A counter update whose result depends on the outcome of others waits for them. After 100 ms, later updates of that column queue behind it. Once
a transaction that holds the row has been idle for 1 s, they proceed until it ends; they then queue for at least 1 s, doubling each time, or until the update is decided.

Under a contended lock, the server predicts reads by key and forward scans of up to 128 rows, and verifies them at commit. That works while the
rows are changed mostly by holders of the same lock. A wrong prediction runs the request again.

`SKIP LOCKED` claims an index entry at its owner, in the scan itself. An index on a timestamp or a serial ID is sharded; while its shards are on
several nodes, claims in its order take one round trip each, however many claimers there are.

| After | The transaction |
|---|---|
| Two conflicts, if it writes or locks rows | Locks what it reads: for update in the indexes that it changes, and otherwise shared |
| Two conflicts, if it only reads | Fixes its snapshot, as `READ ONLY` does |
| Eight conflicts of one statement in any transactions on a node, at most 1 s apart, on rows that they went on to change | Locks that statement's rows for update, while the locks are contended and mostly followed by a write |
| One conflict that a client has seen, in any interactive transaction | Locks what the failed statement reads, and for 10 s that row in other statements, while the locks are contended and their transactions write. The locks are shared, or for update if the rows are mostly changed next. A transaction whose earlier requests have only read takes none. |

So an ORM's read-then-update of a busy row queues instead of failing. Locks of the last two kinds are only an optimization:
they last at most 1 s, and a plain read waits at most 1 s for any one transaction. Locks of the first kind wait at most
1 s for an idle transaction, and an interactive transaction that is idle for 1 s loses them, except for reads beyond the 16 MiB above. Until its 32nd conflict, they
also yield to an interactive transaction that has locked the first row for which its first request waits.

After two conflicts, `FOR KEY SHARE` also queues behind an older transaction that waits to delete the row, to change its keys or to lock it `FOR UPDATE`.
A first attempt queues behind such a deletion or lock once only transactions that overtook it still block it.
Foreign key checks do not, and neither do `NOWAIT` and `SKIP LOCKED`.
