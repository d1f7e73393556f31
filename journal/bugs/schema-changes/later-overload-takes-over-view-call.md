# A later overload took over a call in a view

Found by an independent tester (a model).

**Symptom.** A role created `pg_has_role(varchar, text)`, and a superuser's view showed hidden rows.

**Cause.** Calls were resolved among all functions at each use, and the guard against similar overloads was incomplete.

**Fix.** Stored text calls only the functions that it depends on. The guard is gone. See [stored
definitions](../../decisions/stored-definitions.md).

**Cost.** None.

**Test.** `ddl/testdata/stored_definitions.sql`, recorded from PostgreSQL. `TestDefinitionsOfOldFormatsKeepTheirMeaning` covers
older catalogs.
