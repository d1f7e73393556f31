# Half of a table rewrite was committed, and its rows appeared in the next new table

Found by an independent tester (a model). `DROP CONSTRAINT IF EXISTS` of a primary key succeeded with a notice, and the next table of any role had 8,192 of the rows.

**Cause.** `IF EXISTS` skipped every error of the drop that had the code of a missing object, also one of an indexed routine for a late row. Nothing undid the batches that were written, and their index IDs were not allocated.

**Fix.** Only the error of the lookup is skipped, also in `CREATE INDEX`, `DROP ROLE` and `DROP TRIGGER`. A catalog of versions up to 4 skips 4,096 index IDs when it is decoded, so that rows which were already left reach no table.

**Cost.** Such rows stay in storage, unreachable.

**Test.** `ddl/optional_clause_test.go`.
