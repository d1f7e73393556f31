# A row variable had NULL in a column that was added later

Found by a comparison with PostgreSQL 18. After `ADD COLUMN price int DEFAULT 7`, `seat.price` was NULL. PostgreSQL gives
`42703` for the field, and 7 in the whole row.

**Cause.** [The conversion to the new row type](row-variable-keeps-layout-after-alter.md) left added fields empty.

**Fix.** They get the value that stored rows have, and cannot be named until the variable is assigned again.

**Test.** `internal/sql/testdata/row_variables.sql`, with outcomes recorded from PostgreSQL.
