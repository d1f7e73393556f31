# LOCK TABLE admits FOR UPDATE through a node that joined later

Known since [the design of table locks](../../decisions/lock-table.md). A writer on that node waits only at its commit. No result is wrong.

**Cause.** A strong table lock is published on the nodes that are live at that time, and a weak one is tested only at its own coordinator.

**Open.** The remedy that was examined lets a new node ask the owner of the table's lock key before its first use of each table. It was not built: the first writes of every node in a spike or a
failover would depend on one partition, and that key does not tell the modes apart.

**Test.** `sim.TestKnownBugLockTableAdmitsForUpdateThroughNewNode` is expected to show it.
