# The definition of an index omitted COLLATE

Found by a developer (a model). A dump lost the clause, which matters in a PostgreSQL database with another default collation.

**Cause.** It was not stored. **Fix.** A key stores its name. Indexes of earlier versions lack it.

**Test.** `ddl/testdata/index_collations.sql`.
