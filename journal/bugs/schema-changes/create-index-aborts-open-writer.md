# Plain CREATE INDEX aborted open writers

Found by an independent tester (a model). A transaction that had inserted a row got `40001` at its commit, where PostgreSQL
lets the build wait.

**Cause.** There is no table lock, so the build replaced the table at once.

**Fix.** The build first waits up to 5 s for the writers that are open. One that stays open for longer, or begins meanwhile
and is open at the commit, still gets the documented `40001`.

**Rejected.** A table lock would spare every writer, but one idle transaction would then stop all others behind the build.

The [holds](add-column-commits-serialization-cycle.md) of `ADD COLUMN` do not help: each writer that commits invalidates the build, so the gates
would have to stay closed throughout, outside deadlock detection.

Waiting without a timeout was tried, and the simulator's other tests of indexes and schema changes pass with it. It was not kept: the wait holds the catalog lock, so one idle
writer would stop all schema changes and temporary tables. Before that lock, it would still hang a program that builds on a second connection and relies on the documented `40001`.

A gate for new writers was designed and not built. The index replaces the table, so a transaction that reads the table before it writes would wait
and still get `40001`, where today it often commits before the build. Sparing it needs a dependency that every path of a write declares and no read does;
a path that lacked it would lose index entries.

**Cost.** A round to every node, and up to 5 s during which other schema changes wait.

**Test.** `sim.TestSchemaChangeWaitsBrieflyForOpenWriters`.
