# Dropping an unused overload dropped the users of another

Found by an independent tester (a model).

**Symptom.** `DROP FUNCTION f(int) CASCADE` dropped a generated column, an index and a check that called `f(text)`.

**Cause.** A call depended on every overload with its number of arguments.

**Fix.** It depends on the overload that the compiler chose. See [stored definitions](../../decisions/stored-definitions.md).

**Cost.** None.

**Test.** `ddl/testdata/stored_definitions.sql`, recorded from PostgreSQL. `TestDefinitionsOfOldFormatsKeepTheirMeaning` covers
older catalogs.
