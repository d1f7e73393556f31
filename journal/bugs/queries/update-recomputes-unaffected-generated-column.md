# An update of another column recomputed a generated value

Found in a review of the upgrade (by a model). A value that the upgrade had kept, or that an earlier body of its function had computed,
changed with any update of its row.

**Cause.** Every update computed every generated column.

**Fix.** As in PostgreSQL, it computes those with an assigned input, or all if the table has a `BEFORE UPDATE` trigger. `MERGE` counts the
targets of all its actions. `SET column = DEFAULT` also recomputes, which the upgrade steps rely on; PostgreSQL ignores it.

**Test.** `ddl/testdata/generated_columns.sql`.
