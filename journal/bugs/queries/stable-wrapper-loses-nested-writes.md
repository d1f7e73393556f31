# An UPDATE overwrote the writes behind a STABLE function

Found by an independent tester (a model). A `STABLE` function called a volatile one that updated a row of the calling
`UPDATE`. That write was lost.

**Cause.** The statement guarded against such writes only if it called a volatile routine directly.

**Fix.** `Catalog.HasVolatileAccess` follows the identifiers of a body through routines, views, argument defaults and
domains. Each identifier stands for every object of that name, and `EXECUTE` for anything, so the search errs only
toward the guarded plan.

**Rejected.** Treating every routine as volatile: a counter update that calls an `IMMUTABLE` function would lose escrow.
Detecting the write when it happens: the statement has then buffered rows and has no savepoint.

**Cost.** A statement whose `STABLE` function uses `EXECUTE` is planned like one with a volatile function: row by row,
without escrow.

**Test.** `internal/sql/testdata/own_writes.sql`, with outcomes recorded from PostgreSQL.
