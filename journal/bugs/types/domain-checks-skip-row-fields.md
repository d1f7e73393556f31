# Domains were not checked in the fields of rows

Found by an independent tester (a model). `jsonb_to_recordset` accepted a quantity of -500 for a domain of positive
numbers.

**Cause.** The checks descended into arrays, but not into rows.

**Fix.** Every conversion to a row type checks its fields: casts, JSON and PL/pgSQL assignments. A parameter that the
client declares with a domain and a variable without a default are checked too. `COALESCE` and the like keep a domain
only if all branches have it.

**Rejected.** Checking fields in every assignment: a row of NULLs from an empty `SELECT INTO` is valid.

**Cost.** None.

**Test.** `internal/sql/testdata/domains.sql`, with outcomes recorded from PostgreSQL.
`TestDeclaredParameterChecksItsDomain`.
