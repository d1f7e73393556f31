# A large statement whose BEFORE trigger wrote its own table got 54000

Found by an independent tester (a model). On a node with 128 MiB, a `DELETE` of 700,000 rows with a soft-delete trigger gave `54000`.
It was a regression of [the fix for 27000](../queries/routine-rewrite-skips-27000.md).

**Cause.** `openCursors.addUpdate` kept a map entry and an undo entry for each row that a routine changed in the statement's table, until the
statement ended.

**Fix.** A referential action, and an `UPDATE` or `DELETE` that visits each row once, drop the entries of a row once they have processed it, unless
an enclosing statement or a cursor needs them.

**Test.** `sql.TestLargeSoftDeleteNeedsNoMemoryPerRow`. A node with 128 MiB now soft-deletes 1,000,000 rows.

**Second fix.** The entries stay for other rows than the trigger's own, and in a `MERGE`, a join or a statement with several changes, which can reach a row twice.
Dropping or capping those would miss `27000`. The transaction's write set cannot replace them, because an update to equal values writes nothing.
Beyond an eighth of the statement memory they now go to a hash table and an undo log in a temporary file, by 128 bits of the SHA-256 of their keys.

**Rejected.** Charging them to the transaction: a node with 128 MiB would have refused 200,000 rows instead of 700,000.

**Cost.** Four system calls and about 50 bytes of disk for each further row.

**Test.** `sql.TestTriggersThatChangeManyOtherRowsNeedNoMemoryPerRow`, `sql.TestSpilledRowChangesAreFoundAndRolledBack` and `spill.TestMapEqualsMapInMemory`.
