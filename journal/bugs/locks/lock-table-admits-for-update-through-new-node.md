# LOCK TABLE admitted FOR UPDATE through a node that joined later

Known since [the design of table locks](../../decisions/lock-table.md). A writer on that node waited only at its commit.

**Cause.** A strong table lock was published on the nodes that were live at that time, and a weak one is tested only at its own coordinator.

**Fix.** The holder publishes until a current cluster state shows no further node. A new node copies the list of strong locks from any one older node before it runs SQL. A statement that conflicts with an entry waits at
that holder's coordinator, as an ordinary wait, and then removes the entry.

**Rejected.** Asking the owner of the table's lock key before the first use of each table: the first writes of every new node would depend on one partition, and that key does not tell the modes apart.

**Cost.** One round trip before a node is ready, and a second read of the cluster state for each strong `LOCK TABLE`. A new node is not ready until an older one has replied, or all are sealed.

**Test.** `internal/sim/lock_table_join_test.go`. The generated critical sections now use `LOCK TABLE` under all faults.
