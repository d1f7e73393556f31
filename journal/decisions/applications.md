# Third-party applications

Subject: Testing

An independent tester (a model) found that none of nine ticketing, commerce and job-queue programs ran unchanged. Five install from npm or
the Go module proxy, so CI can run them. Features were chosen by what those five need.

| Application | Needed |
|---|---|
| River | [GIN](gin-indexes.md), [`LISTEN`](listen-notify.md), `bit(8)`, `xmax` in an upsert's `RETURNING` |
| graphile-worker | `LISTEN`, [`LOCK TABLE`](lock-table.md), statement triggers, a composite type with `ALTER ATTRIBUTE`, `ENABLE ROW LEVEL SECURITY` |
| Medusa | GIN, `LOCK TABLE`; optionally `pg_trgm` |
| pg-boss with its CockroachDB profile, Vendure without search | Nothing more |

graphile-worker enables row security without a policy, to hide its tables from other roles. Policies must hold through pushdown, counter
updates, views and error details, and were not built. A role to which row security applies gets 0A000 where PostgreSQL shows it no rows, so
nothing leaks and nothing is ignored.

Also not built: foreign keys between different types, PL/pgSQL cursors, columns of composite type, transition tables, `REINDEX`, and the
operators of `pg_trgm`.

## Times beside PostgreSQL 18

Single runs on a shared machine with a load average near 80 on 32 cores, so they show only orders of magnitude. Spate had two nodes of two cores and
10 to 30 ms of storage latency, which every statement waits for once; PostgreSQL had a local disk. Each row has a document of three scalars and a
text of 12 characters.

| ms | PostgreSQL, 1,000 rows | Spate | PostgreSQL, 100,000 rows | Spate |
|---|---|---|---|---|
| Build a GIN index on `jsonb` | 14 | 103 | 449 | 1,737 |
| Build a trigram index | 16 | 207 | 359 | 3,178 |
| `@>` with one rare and one universal token | 0.2 | 24 | 4.2 | 29 |
| `@>` that matches 1% | 0.4 | 19 | 2.5 | 34 |
| `LIKE '%...%'` that matches one row | 0.2 | 32 | 0.2 | 22 |
| `@>` that matches all rows | 0.5 | 40 | 33 | 539 |
| `LOCK TABLE` | 0.1 | 39 | 0.1 | 51 |

| Notifications | PostgreSQL | Spate |
|---|---|---|
| From `NOTIFY` to the listener, median of 30 | 0.2 ms | 45 ms |
| 100,000 in one transaction, until the last arrives | 157 ms | 569 ms |
| 50 clients that each wait for their commit | 12,300/s | 1,250/s |

The worst gap beyond storage latency was the search that matches all of 100,000 rows, for which the planner used the index. The sample follows
random branches of the key space, and so can miss a frequent token among many rare ones. A search now corrects its statement's estimate, and the
next execution scans; that was not timed again. Next are the builds, which write a row per token where PostgreSQL writes compressed lists.
Bit strings, composite types and statement triggers were not timed.
