# A volatile WITH query ignored the outer LIMIT

Found by an independent tester (a model). A queue that claims one job with `pg_try_advisory_lock` in a `WITH` query held
the locks of all 20.

**Cause.** A query that is volatile, `MATERIALIZED` or read twice ran to its end before its first row was read.

**Fix.** For a reader that may stop early it runs as a coroutine (`iter.Pull`), one row at a time, and sizes its locking
reads by that reader's demand. All readers share the rows. A data change still runs to its end.

**Rejected.** Streaming a single reference without storing its rows: a rescan would run the query again, and `SKIP
LOCKED LIMIT n` would claim more than n rows.

**Cost.** One goroutine per execution of such a query.

**Test.** `internal/sql/testdata/rewrites.sql`, with outcomes recorded from PostgreSQL.
`TestWithQueryLocksOnlyFetchedRows`.
