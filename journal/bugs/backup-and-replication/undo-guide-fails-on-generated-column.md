# The manual's way to undo a DELETE failed for a table with a generated column

Found by an independent tester (a model). The copy ended with `extra data after last expected column`.

**Cause.** `SELECT *` has the generated columns, and `COPY FROM` omits them, as in PostgreSQL.

**Fix.** The guide says to list the other columns then, and names triggers and cascades, which the copy does not undo.

**Test.** `TestManualUndoesDelete` runs the commands for a table without one.
