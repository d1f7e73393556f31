# A generated column in a primary key stopped a PostgreSQL subscriber

Found by an independent tester (a model). The first insert gave `has incompatible generated column`.

**Cause.** The stream kept the generated columns of a key, so that an old row could be identified.

**Fix.** As in PostgreSQL, a new publication sends no generated column. Such a table is identified by all other columns.

**Cost.** A consumer must compute the column. PostgreSQL applies an update only if its key has no generated column; as a publisher it refuses that update. A subscription in Spate scans the table.

**Test.** `TestStreamOmitsAGeneratedColumnOfThePrimaryKey`.
