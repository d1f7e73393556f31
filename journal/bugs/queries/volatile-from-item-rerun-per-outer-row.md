# A volatile FROM item ran again for each outer row

Found by an independent tester (a model). `ORDER BY random() LIMIT 50` in a nested join gave another number of winners,
and a function in `FROM` inserted 200 rows in place of one.

**Cause.** The planner ran the inner side of a join for each outer row, whatever it contained.

**Fix.** A join side with a volatile subquery is read once, unless it is lateral. A function in `FROM` that reads no
other relation keeps its volatile arguments and results for the statement.

**Cost.** Such a join side is read whole, not by its index.

**Test.** `internal/sql/testdata/rewrites.sql`, with outcomes recorded from PostgreSQL.
