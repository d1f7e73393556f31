# A row variable kept its layout after ALTER TABLE

Found by an independent tester (a model). After `DROP COLUMN` in the same block, the fields of a `%ROWTYPE` variable
held their neighbours' values.

**Cause.** The row type was resolved once, when the body was compiled.

**Fix.** When a call sees another catalog version, it converts its row variables to the current types, by column ID. An
output argument is converted back for the caller.

**Cost.** One type lookup per row variable and call.

**Test.** `internal/sql/testdata/row_variables.sql`, with outcomes recorded from PostgreSQL.
