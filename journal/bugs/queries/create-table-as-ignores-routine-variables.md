# CREATE TABLE AS saw no variable or parameter

Found by an independent tester (a model).

**Symptom.** In a routine, `CREATE TEMP TABLE expired AS SELECT ... WHERE holds.show_id = show_id` compared the column with itself, so the routine deleted the holds of all shows. Another name gave 42703, and `$1` gave 42P02.

**Cause.** The query was compiled when the schema change ran, without the scope and the values of its statement.

**Fix.** The statement binds the query when it is compiled, which declares its variables and infers its parameters. The schema change binds it again, in the catalog that it has locked, with that scope and those values.

`SELECT 1 INTO t UNION SELECT 2` gave 42601 too, because the grammar attaches `INTO` to the first operand. The parser now moves it to the set operation (`select.sql`).

**Cost.** The query is bound once more. As in PostgreSQL, its errors appear when the statement is prepared.

**Test.** `create_table_as_variables.sql` in `internal/sql/testdata`.
