# An escrow update ignored a narrowing cast

Found by an independent tester (a model). `SET total = (total + 1)::int` stored 2147483648 in a `bigint` column.

**Cause.** `findCounter` removed any outer cast, and relied on the range of the column.

**Fix.** It removes only the cast to the column's own type.

**Cost.** Such an update takes a row lock.

**Test.** `internal/sql/testdata/own_writes.sql`, with outcomes recorded from PostgreSQL.
