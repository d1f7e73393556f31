# Compatibility is tested with real clients and a serial-order oracle

Subject: Testing

## Problem

The SQL engine was compared with PostgreSQL one statement at a time. That covers neither what drivers do with the
protocol and the catalog, nor concurrent sessions on a cluster of real processes.

## Judging a concurrent case

| Option | Result |
|---|---|
| Compare with `isolationtester`'s expected output | Not tried. It finds blocked sessions through a PostgreSQL function, and its output fixes which session waits or aborts. Spate may choose differently and be right. |
| Write the allowed outcomes of each case | Feasible for 14 Hermitage cases, not for 3,081 permutations |
| Search for a serial order with the same results | Chosen |

The search replays orders from scratch, starting with the commit order and pruning by the first mismatch. Hermitage
replays on Spate itself, so it needs only Go; the specs replay on PostgreSQL, which also checks each answer. To show
that the checker can fail, a test runs the Hermitage cases on PostgreSQL at `READ COMMITTED`: it rejects the 12 that
show an anomaly there and accepts G0 and G1a.

A session counts as blocked after 200 ms. A wrong guess only selects another interleaving. The checker does not
judge how many transactions abort, nor what an aborted one has read.

Skipping every spec with an unsupported setup statement lost `eval-plan-qual`, because of one inherited table.
Dropping only those statements, on both servers, added 85 permutations. A serial replay can wait forever for another
session's advisory lock, which hung five specs until the replay got a `lock_timeout`.

CI does not run the specs. A later run found that two which had been skipped for 0A000 now ran, and had no serial order. `intra-grant-inplace-db` stores `datfrozenxid`, which has the type `oid` here, in an `xid` column.
`temp-schema-cleanup` stores an OID, and terminates a session that the replay needs. Their three permutations are omitted with the seven others; no permutation that had been compared was dropped.
The one of `insert-conflict-specconflict` passed in that run, and stays omitted, because one run does not show that it always does.

## Found

| Finding | By | Outcome |
|---|---|---|
| `RowDescription` named no table or column, so JDBC's `isAutoIncrement` returned false for a serial column | JDBC | Fixed |
| `SET seq_page_cost` and other planner parameters failed with 42704 | Four specs | Fixed |
| A deadlock through a session-level advisory lock is not detected | `lock-update-delete` | Detected now; see [session-locks](session-locks.md). That alone did not fix the spec: its victim can no longer unlock. The cause was a row lock taken before a volatile condition, which now runs first. |
| The first value of a serial column outside the key was 2 in about half of the runs | `tuplelock-update`, intermittently | A redirection came after `nextval`. Fixed |
| A request whose first key came after 2 s failed with 40001 | A test of the slow log | Its run time counted as a wait for a partition. Fixed |
| Triggers, `uuid-ossp`, `json_to_recordset` and `WITHIN GROUP` gave 0A000 | An invented shop schema and its `pg_dump` | Built. Still 0A000: `LOCK TABLE`, temporary tables, domains, GIN, `MERGE`, `LISTEN`, ranges, text search, `ROLLUP`, `xmax` |
| None in 71 variants of a CSV file, as spreadsheets and people write them | Loading each into both servers | Both accept the same variants, with the same rows |
| With `--memory-limit 128MiB`, a compute node peaked at 189 MiB resident during a 512 MiB `COPY` | The import test | Fixed; see [node-memory](node-memory.md). |

The expectation was that Django and SQLAlchemy's reflection would find the most. Both passed at once.

A description's hash has two uses: to refresh the proxy's copy, and to fail a prepared statement whose columns have
changed. With table OIDs in all of it, dropping and recreating a table would fail statements that PostgreSQL keeps.
Without them, the proxy would serve the old OID. So the OIDs affect only its low 20 bits, which the second use ignores.

## Problems reported by users of other systems

No test here asserts a time or a rate. "Does not wait" is shown by keeping all transactions open at once.

| Problem | Test |
|---|---|
| Locks per event, double sale, abandoned locks, hot rows, `SKIP LOCKED` misses and blocking, large serial values | `TestContention` |
| Failures at `COMMIT` under pgbench; version strings; start-up parameters | `TestPrograms` |
| Aborts from moves; disconnects on scale-in | `TestPoolSeesNoErrorWhileClusterChanges` |
| Simultaneous migrators, a column hidden from its own transaction, generated scripts | `TestMigrations` |
| An import larger than memory | `TestImportLargerThanMemory` |
| Ambiguous commits | `TestOutcomeIsExactWhenNodesFail` in `internal/proxy`, `TestScalingAndNodeFailuresKeepConnections` in `internal/e2e` |
| Latency during a mass handoff | `TestMeasureMassHandoff` in `internal/e2e` |
| Latency over a million updates of one row; rates of queue workers, of identity columns, and of a fixed pool on more nodes | Not measured here |
