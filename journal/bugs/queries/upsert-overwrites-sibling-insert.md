# An upsert overwrote a row of its own statement

Found by an independent tester (a model). `ON CONFLICT DO UPDATE` changed a row that a `WITH` query had inserted.
PostgreSQL gives 21000.

**Cause.** Inserted rows and new primary keys were not among the rows that the statement has changed.

**Fix.** They are recorded if the statement has an upsert and another change of that table.

**Cost.** The keys count against the statement's memory.

**Test.** `internal/sql/testdata/rewrites.sql`, with outcomes recorded from PostgreSQL.
