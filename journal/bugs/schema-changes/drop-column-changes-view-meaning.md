# A column that a view read could be dropped

Found by an independent tester (a model).

**Symptom.** The name then resolved to an outer table, and the view returned other rows.

**Cause.** A view counted as independent of a column if it still compiled without it.

**Fix.** The compiler reports the columns, and the primary keys that `GROUP BY` relies on. See [stored
definitions](../../decisions/stored-definitions.md).

**Cost.** None.

**Test.** `ddl/testdata/stored_definitions.sql`, recorded from PostgreSQL.
