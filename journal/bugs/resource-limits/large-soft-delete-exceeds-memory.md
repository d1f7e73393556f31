# A large statement whose BEFORE trigger wrote its own table got 54000

Found by an independent tester (a model). On a node with 128 MiB, a `DELETE` of 700,000 rows with a soft-delete trigger gave `54000`.
It was a regression of [the fix for 27000](../queries/routine-rewrite-skips-27000.md).

**Cause.** `openCursors.addUpdate` kept a map entry and an undo entry for each row that a routine changed in the statement's table, until the
statement ended.

**Fix.** A referential action, and an `UPDATE` or `DELETE` that visits each row once, drop the entries of a row once they have processed it, unless
an enclosing statement or a cursor needs them.

**Test.** `sql.TestLargeSoftDeleteNeedsNoMemoryPerRow`. A node with 128 MiB now soft-deletes 1,000,000 rows.

**Open.** The entries stay for other rows than the trigger's own, and in a `MERGE`, a join or a statement with several changes, which can reach a row twice.
Dropping or capping those would miss `27000`, so they need a keyed temporary file. The transaction's write set cannot replace them,
because an update to equal values writes nothing. `sql.TestKnownBugTriggersThatChangeManyOtherRowsExceedMemory` shows it.
