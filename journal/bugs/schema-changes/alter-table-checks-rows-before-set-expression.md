# ALTER TABLE validated its constraints before its SET EXPRESSION

Found by an independent tester (a model). `ADD UNIQUE` gave 23505 for the old values.

**Cause.** The command had no rank, so it ran last.

**Fix.** It runs after `ADD COLUMN`, as in PostgreSQL.

**Open.** A statement that drops the primary key and a column that its `USING` clause reads gives 42703, because the first rewrite can remove that column. It needs one rewrite for the
whole statement, which was not attempted (`ddl.TestKnownBugUsingClauseMissesColumnAfterDropOfKey`).

**Cost.** None.

**Test.** `ddl/testdata/restorable_definitions.sql`, recorded from PostgreSQL.
