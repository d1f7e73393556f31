# A BEGIN ATOMIC body with SET (a, b) = (...) gave 0A000

Found by an independent tester (a model). `UPDATE jobs SET (owner, runs) = (assignee, n)` with named arguments could not be stored. e172df4 accepted it.

**Cause.** The syntax tree has a copy of the source for each column. The compiler binds only the first, so only that got `$n` for its arguments, and the
deparser's verification found the others different. Any other rewrite of the source, such as a rename, failed likewise.

**Fix.** `catalog.VisitChildren` and the verification omit the later copies.

**Test.** `ddl/testdata/multiple_assignments_in_bodies.sql`, with outcomes recorded from PostgreSQL.
