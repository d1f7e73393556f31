# The alias list of a view's join prevented DROP COLUMN

Found by a comparison with PostgreSQL 18. Spate gave `2BP01` for a column that only such a list named.

**Cause.** A view is stored as text, in which the later aliases would shift, so each alias counted as a use.

**Fix.** The compiler reports the table column of each alias, and the drop removes those of its column from the text.

**Cost.** The drop compiles each affected view once more.

**Test.** `internal/sql/testdata/join_aliases.sql`, with outcomes recorded from PostgreSQL.
