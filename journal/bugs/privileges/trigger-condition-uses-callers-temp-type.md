# A trigger condition used the caller's temporary type

Found by an independent tester (a model).

**Symptom.** A temporary domain's check ran as the superuser.

**Cause.** The condition ran as a routine, whose search path starts with the temporary schema.

**Fix.** It is compiled like a check constraint. See [stored definitions](../../decisions/stored-definitions.md).

**Cost.** None.

**Test.** `ddl/testdata/stored_definitions.sql`, recorded from PostgreSQL.
