# An escrow update changed a primary key

Found by an independent tester (a model). `SET id = id + 1` on a `numeric` key in column 63 or later left duplicate keys
and rows that could not be deleted.

**Cause.** `AllowsDelta` cleared the mask bit of the row ID from the key columns, but all columns from 63 share that
bit.

**Fix.** The key columns are ignored only in a table that has a row ID.

**Cost.** None.

**Test.** `internal/sql/testdata/own_writes.sql`, with outcomes recorded from PostgreSQL.
