# A DELETE with a STABLE wrapper left an index entry

Found by an independent tester (a model). A function in `RETURNING` updated a later row of the `DELETE` through a
volatile one.

**Cause.** That of [stable-wrapper-loses-nested-writes](stable-wrapper-loses-nested-writes.md): the rows were locked
and read in one batch.

**Fix.** The same.

**Cost.** The same.

**Test.** `internal/sql/testdata/own_writes.sql`, with outcomes recorded from PostgreSQL.
