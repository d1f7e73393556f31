# A rename changed the meaning of a view

Found by an independent tester (a model).

**Symptom.** After a function was renamed, its implicit column name resolved to an outer column.

**Cause.** The rename changed the names that a select list and a FROM item derive from a function or type.

**Fix.** Those names become explicit aliases. See [stored definitions](../../decisions/stored-definitions.md).

**Cost.** None.

**Test.** `ddl/testdata/stored_definitions.sql`, recorded from PostgreSQL.
