# Stored text lost the qualifier public

Found by an independent tester (a model).

**Symptom.** A view read a WITH query in place of `public.sales`, and a column called the built-in `round`.

**Cause.** `public` was omitted unless a system table had the name.

**Fix.** It stays if a WITH query, a built-in function or a built-in type has the name. See [stored
definitions](../../decisions/stored-definitions.md).

**Cost.** None.

**Test.** `ddl/testdata/stored_definitions.sql`, recorded from PostgreSQL.
