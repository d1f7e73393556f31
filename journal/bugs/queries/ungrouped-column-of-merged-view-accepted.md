# An ungrouped column of a view was accepted

Found by an independent tester (a model). Grouping by a column that a view computes from the primary key allowed every
other column.

**Cause.** All inputs of a key that was written as a column reference counted as grouped.

**Fix.** Only a key that is a plain column does. A subquery records the column references that it makes, and each must
be a key or depend on one.

**Cost.** A stored view with this mistake gives 42803 until it is replaced.

**Test.** `internal/sql/testdata/rewrites.sql`, with outcomes recorded from PostgreSQL.
