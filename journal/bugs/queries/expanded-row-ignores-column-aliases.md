# (x).* and (x).name ignored column aliases

Found by an independent tester (a model). With `FROM seats x (seat)`, `(x).*` had the table's column names. `(x).seat` gave 42703, and if the aliases
exchanged two names, it read the other column.

**Cause.** The fields were taken from the table's row type. PostgreSQL treats both forms as references to the relation.

**Fix.** They are bound as `x.*` and `x.name` where aliases make a difference, and a new definition is stored in that form. Stored text keeps its meaning, and
`(x).id` still finds a column that an alias hides.

**Test.** The end of `internal/sql/testdata/join_aliases.sql`.
