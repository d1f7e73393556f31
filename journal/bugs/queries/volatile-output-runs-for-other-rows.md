# A volatile output column ran for other rows than in PostgreSQL

Found by an independent tester (a model). `SELECT * FROM (SELECT id, refund(id) FROM orders) s WHERE id = 2` refunded
every order. Under `OFFSET`, the function did not run for the skipped rows.

**Cause.** No condition reached into a volatile subquery, and output columns were evaluated above the limit.

**Fix.** Every condition that is not volatile and reads no volatile column also applies inside such a subquery, so it
does not lock those rows either. `OFFSET` evaluates the volatile columns of the rows that it skips. Window calls with
volatile arguments stay distinct.

**Rejected.** Evaluating the assignments of `UPDATE ... FROM` for each joined row of a target that is changed once.
PostgreSQL leaves that row unspecified.

**Cost.** A volatile function runs for the rows that `OFFSET` skips.

**Test.** `internal/sql/testdata/rewrites.sql`, with outcomes recorded from PostgreSQL.
`TestGeneratedEffectsMatchPostgres`.
