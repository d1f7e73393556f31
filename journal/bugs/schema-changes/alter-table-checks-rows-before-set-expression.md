# ALTER TABLE validated its constraints before its SET EXPRESSION

Found by an independent tester (a model). `ADD UNIQUE` gave 23505 for the old values.

**Cause.** The command had no rank, so it ran last.

**Fix.** It runs after `ADD COLUMN`, as in PostgreSQL.

**Cost.** None.

**Test.** `ddl/testdata/restorable_definitions.sql`, recorded from PostgreSQL.
