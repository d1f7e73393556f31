# LOCK TABLE

Subject: SQL language

Medusa and graphile-worker lock tables in migrations. In PostgreSQL every statement takes a weak table lock. Here that would be a key that
every transaction of the on-sale shares, on one node.

Instead, the strong modes use what index builds already have: they wait for the open writers, and take a shared lock on the range of the primary
index, which writers meet at their own partition. One further key per table orders the `LOCK TABLE` statements among themselves.

| Alternative | Problem |
|---|---|
| Treat it as a schema change | Writers could still commit before the holder, and all schema changes of the cluster would queue behind it |
| Only the key, since transactions are serializable anyway | The holder could get 40001 from the writers that it meant to exclude |

The range lock is taken by a counting scan, so its time grows with the table; see [applications](applications.md). A wrong guess was that
`ROLLBACK TO` releases it: a test that wrote after that waited forever. Only the key is released.

An independent tester (a model) found two differences that remain. The range lock stops writes but not `FOR UPDATE`, so the holder can still get
40001 from a transaction that has locked a row. The wait for open writers is that of an index build: it ignores `lock_timeout`, and ends
without an error. `TestKnownBugLockTable...` show both.
