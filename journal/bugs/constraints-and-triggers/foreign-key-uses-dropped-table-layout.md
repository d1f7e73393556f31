# A cascade wrote to the dropped storage of a table

Found by an independent tester (a model). A `DELETE` called a function that created a temporary table while a migration
rewrote the child table. Both committed, and the child outlived its parent.

**Cause.** Locking the catalog moves the transaction to the latest version in the middle of the statement. The plan declared
the child only afterwards, so it was validated against the wrong version.

**Fix.** Before the catalog is locked inside a statement that writes, that statement declares the whole catalog. It then runs
again if a permanent object has changed.

**Rejected.** Declaring only the tables that foreign keys reach omits their triggers and constraint functions. Declaring them
in every plan makes a change of a child abort all writers of its parent.

**Cost.** Such a statement is also retried after an unrelated schema change.

**Test.** `sim.TestCascadeFollowsRewriteThatCommitsDuringItsStatement`.
