# A NULL row from a set-returning SQL function became a row of NULLs

Found by a comparison with PostgreSQL 18. `SELECT f()` gave `(,)`.

**Cause.** The body split each result into its fields, and the caller joined them.

**Fix.** The body yields whole values, and only `FROM` splits them. That also admits volatile composite results.

**Cost.** One allocation per row of such a function.

**Test.** `internal/sql/testdata/routines.sql`, with outcomes recorded from PostgreSQL.
