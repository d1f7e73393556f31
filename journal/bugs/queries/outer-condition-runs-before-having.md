# An outer condition ran on rows that HAVING excludes

Found by an independent tester (a model). `10 / quantity` gave 22012 above `HAVING quantity <> 0`.

**Cause.** [The fix for volatile outputs](volatile-output-runs-for-other-rows.md) applied outer conditions to the input of a
volatile subquery.

**Fix.** They apply between `HAVING` and the output columns. Conditions with a correlated subquery or `IN (SELECT ...)` stay
outside, as in PostgreSQL.

**Rejected.** Ignoring the errors of the inner copy of a condition: a failed subquery could leave partial state. Applying conditions
only above joins: volatile conditions and operands of the join would run for rejected rows. A join condition is no guard in PostgreSQL either.

**Cost.** Such a subquery aggregates the groups that the outer condition rejects.

**Test.** `internal/sql/testdata/outer_conditions.sql`, with outcomes recorded from PostgreSQL.
