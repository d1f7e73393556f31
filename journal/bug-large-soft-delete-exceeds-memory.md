# A large statement whose BEFORE trigger writes its own table gets 54000

Open. Found by an independent tester (a model). On a node with 128 MiB, a `DELETE` of 700,000 rows with a soft-delete trigger gives `54000`;
437,000 rows pass. dab598b accepts both. It is a regression of [the fix for 27000](bug-routine-rewrite-skips-27000.md).

**Cause.** `openCursors.addUpdate` keeps a map entry and an undo entry for each row that a routine changes in the statement's table, until the
statement ends. They do not spill, and include rows that the statement has passed.

**Not fixed,** for lack of time to test a fix. A cap on the entries would again let a trigger act on an outdated row. Dropping the entry of a
passed row would miss `27000` when a join reaches that row twice, so it needs a plan that visits each row once. Otherwise the entries must spill.

**Test.** `sql.TestKnownBugLargeSoftDeleteExceedsMemory`. It leaves no free memory, so that 4,096 rows suffice; the same trigger on another table passes.
