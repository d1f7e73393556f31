# A dump added an identity twice

Found by an independent tester (a model). The column had been `serial`, and its first sequence still existed.

**Cause.** Each sequence that an identity column owns was reported as its identity sequence.

**Fix.** Only the column's own sequence is.

**Cost.** None.

**Test.** `ddl/testdata/restorable_definitions.sql`, recorded from PostgreSQL.
