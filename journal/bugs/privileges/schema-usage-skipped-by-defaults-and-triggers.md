# Defaults and triggers needed no USAGE on a schema

Found by an independent tester (a model).

**Symptom.** A role without grants called a private function through a default.

**Cause.** The second resolver checked no privilege, nor did type names, function signatures and `regclass` input.

**Fix.** Definitions are compiled with their author's privileges, and those three check `USAGE`. See [stored
definitions](../../decisions/stored-definitions.md).

**Cost.** None.

**Test.** `ddl/testdata/stored_definitions.sql`, recorded from PostgreSQL.
