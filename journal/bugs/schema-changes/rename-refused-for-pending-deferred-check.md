# A rename is refused while a deferred check is pending

Found by an independent tester (a model). In one transaction, a write that leaves a deferred foreign-key check pending, followed by
`RENAME COLUMN`, got 55006. Django's `RunPython` before `RenameField` does that, and PostgreSQL accepts it. The same held for renaming a
table, constraint or index, `SET SCHEMA`, `DROP INDEX` and `DROP TRIGGER`.

**Cause.** The refusal applied to nearly every write of a table's definition, including those that cannot invalidate a check.

**Fix.** Those statements are exempt. A check holds only key values and finds its constraint by OID, so it runs at the commit and reports
the new names. No cost.

**Test.** `internal/sql/ddl/testdata/pending_checks.sql`, with outcomes recorded on PostgreSQL 18.
