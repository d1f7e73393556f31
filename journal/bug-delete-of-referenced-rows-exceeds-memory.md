# A large DELETE from a referenced table took seven times the node's memory

Found by an independent tester (a model).

**Symptom.** Deleting 2,000,000 rows that three tables could reference took a 128 MiB node to 983 MiB.

**Cause.** Each row queued one entry per foreign key until the end of the statement, and nothing counted them.

**Fix.** The queued keys are counted, and the statement gets `54000` once the node has no memory for more.

**Rejected.** Running the actions early would let them see, and change, a half-applied statement.

**Cost.** One statement can delete or re-key only as many referenced rows as fit into its memory.

**Test.** `TestReferentialActionsCountAsStatementMemory` in `sql`.
