# Two cascading keys on one column moved a child to the wrong parent

Found by an independent tester (a model), with random foreign keys. `UPDATE teams SET id = id - 1` moved a child of 2 to 0.

**Cause.** Cascades on shared columns counted as commutative, so each key ran for all parents in turn, and the second moved what
the first had moved. Only deletions commute.

**Fix.** Such updates run by parent row.

**Cost.** A read and a write per parent row, for tables with overlapping cascading keys.

**Test.** `internal/sql/testdata/change_order.sql`, with outcomes recorded from PostgreSQL.
