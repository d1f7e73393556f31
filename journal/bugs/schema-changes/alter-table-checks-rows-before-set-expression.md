# ALTER TABLE validated its constraints before its SET EXPRESSION

Found by an independent tester (a model). `ADD UNIQUE` gave 23505 for the old values.

**Cause.** The command had no rank, so it ran last.

**Fix.** It runs after `ADD COLUMN`, as in PostgreSQL.

**Later fix.** A statement that dropped the primary key and a column that its `USING` clause read gave 42703, because the first rewrite removed that column. If a type change follows, that
rewrite now keeps the values of the dropped columns (`ddl/testdata/using_dropped_columns.sql`). Dropping the key first was rejected: the order of the drops decides which dependents need `CASCADE`.

**Cost.** None.

**Test.** `ddl/testdata/restorable_definitions.sql`, recorded from PostgreSQL.
