# Lookups of whole keys in a colocated index missed rows

Found by an independent tester (a model). `EXISTS` or `IN` on both `status` and the serial `id` found none or half of
the rows.

**Cause.** With every element fixed, the planner read a point whose shard it derived from the first element. A colocated
entry is in the shard of its row.

**Fix.** A colocated index is always read by spans.

**Cost.** Such a lookup reads all shards.

**Test.** `internal/sql/testdata/rewrites.sql`, with outcomes recorded from PostgreSQL.
