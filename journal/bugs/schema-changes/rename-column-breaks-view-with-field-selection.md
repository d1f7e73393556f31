# RENAME COLUMN broke a view that selected the column as (s).title

Found by an independent tester (a model). The rename committed, and the view gave 42703.

**Cause.** A projection keeps the old names of columns, but a whole row has the current ones.

**Fix.** The compiler reports each field selection. The rename rewrites those of its column, and keeps the names of the output columns.

**Cost.** One more compilation of each affected view.

**Test.** `ddl/testdata/stored_definitions.sql`.
