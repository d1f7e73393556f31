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
`ROLLBACK TO` releases it: a test that wrote after that waited forever. It keeps the range lock.

An independent tester (a model) found two differences in that first design. The range lock stopped writes but not `FOR UPDATE`. And the wait for
open writers was that of an index build: it ignored `NOWAIT` and `lock_timeout`, and ended after 5 s without an error.

## Weak locks at the coordinator

Both had one cause: other statements took no table lock. They now take PostgreSQL's weak modes, but only in the memory of their own transaction:
an append under an uncontended mutex and one atomic load, once per table. A strong mode publishes an exclusion on every node, and waits there for the
transactions with a conflicting entry. That is an ordinary wait, so `NOWAIT`, `lock_timeout`, deadlock detection and `spate_lock_waits` apply.
Data changes, `COPY FROM`, locking clauses, the checks and actions of foreign keys, and the weak modes of `LOCK TABLE` take such a lock.

| Alternative | Problem |
|---|---|
| The gates of `ADD COLUMN` | They have timeouts because deadlock detection does not follow them, and they skip transactions of one request |
| An exclusion held by a child transaction | Deadlock probes would end at the child |
| No range lock | A node that joins while the lock is held has no exclusion |

The cost is that the holder has a participant on every node, so the loss of any node gives it 40001. A node that joins later
[copies the exclusions from an older one](../bugs/locks/lock-table-admits-for-update-through-new-node.md). The range lock remains as a second protection against writers. Plain reads and schema
changes take no table lock. Ten statements on five tables pay 140 to 146 ns in all (`BenchmarkUseTables`, 5 runs on a busy machine).
