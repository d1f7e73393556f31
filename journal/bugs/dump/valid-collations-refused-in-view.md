# Views that PostgreSQL accepts got 42P21

Partly open. Found by an independent tester (a model), as a regression of [the refusal of conflicting collations](foreign-key-to-unlogged-table-breaks-dump.md).

**Symptom.** A view was refused if a `COLLATE` clause in a subquery met another outside, if the fields of a row comparison had different clauses, or if a `UNION` had a conflicting input and an explicit one.

**Cause.** The check took every two arguments with different explicit collations for a mismatch. In Spate a collation stays explicit outside its subquery, and a row comparison is one operation. A set operation tested its left input.

**Fix.** That check is undone, and a set operation tests its common type. Making a subquery's collation implicit was rejected, because it changes the results of existing definitions.

**Open.** Different `COLLATE` clauses in one operation are accepted again, and so is a case conversion of columns with different collations. PostgreSQL does not restore those definitions
(`ddl.TestKnownBugDifferentCollateClausesAreAccepted`). The undone check had also missed `IN`, `BETWEEN`, `UNION ALL` and `VALUES`.

**Cost.** None.

**Test.** `ddl/testdata/collation_mismatch.sql`, recorded from PostgreSQL.
