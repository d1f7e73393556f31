# A caller's temporary table replaced a table in a standard body

Found by an independent tester (a model).

**Symptom.** A `SECURITY DEFINER` function with `RETURN` read its caller's `admins`.

**Cause.** The body was resolved at each call, with the temporary schema first.

**Fix.** It is a stored definition, and also depends on its columns. It is printed as `BEGIN ATOMIC`. See [stored
definitions](../../decisions/stored-definitions.md).

**Cost.** As in PostgreSQL, such a body refuses utility statements, and sets no search path for the routines that it calls.

**Test.** `ddl/testdata/stored_definitions.sql`, recorded from PostgreSQL. `TestDefinitionsOfOldFormatsKeepTheirMeaning` covers
older catalogs.
