# A volatile output was not called beside an empty set

Found by a comparison with PostgreSQL 18. `SELECT nextval('s'), generate_series(1, 0)` left the sequence as it was.

**Cause.** The consumer of a row evaluates the outputs, and there was no row.

**Fix.** The operator that expands the sets evaluates the volatile outputs of an input row that yields nothing, in those
queries in which PostgreSQL computes both in one step.

**Cost.** Only those calls.

**Test.** `internal/sql/testdata/empty_sets.sql`, with outcomes recorded from PostgreSQL.
