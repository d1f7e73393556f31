# DROP ... CASCADE of a parent failed while its child had a deferred check

Found by an independent tester (a model). It gave 55006, where PostgreSQL drops the foreign key and its pending checks.

**Cause.** The removal of the constraint counted as a change of the child table.

**Fix.** A foreign key that is dropped with its parent table, key or column is exempt. Its checks are skipped, and the others still run. It costs nothing.

**Test.** `ddl/testdata/tables_in_use.sql`.
