# A trigger on UPDATE OF and TRUNCATE was dumped with a syntax error

Found by an independent tester (a model). The columns followed `TRUNCATE`.

**Cause.** They were appended to the last event.

**Fix.** They follow `UPDATE`.

**Cost.** None.

**Test.** `ddl/testdata/restorable_definitions.sql`, recorded from PostgreSQL.
