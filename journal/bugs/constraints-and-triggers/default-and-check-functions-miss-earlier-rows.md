# Routines in defaults and checks missed the statement's earlier rows

Found by an independent tester (a model). A multi-row `INSERT` gave three invoices the number 1, and passed a capacity
check for three of two seats.

**Cause.** Rows stay in the batch unless the statement calls a volatile routine, and only calls in its own text and
triggers counted.

**Fix.** The writer reports the checks, domains, generated columns, indexes and defaults that can reach a volatile
routine that uses a table (`catalog/data_access.go`). The batch flushes before them, also in `COPY` and cascades, and
raises 27000 if they change the row being updated. An upsert checks its row once. A `STABLE` routine in such an
expression reads at the statement's savepoint.

**Rejected.** Flushing inside the routine: its exception handler could roll back the caller's rows. Flushing for every
volatile routine: a default that only generates a code would cost a write per row.

**Cost.** Such a table is written one row at a time.

**Test.** `internal/sql/testdata/own_writes.sql`, with outcomes recorded from PostgreSQL.
`TestRoutinesOfCopySeeEarlierRows`.
