# A counter update discarded its subquery's error

Found by an independent tester (a model). `WITH inserted AS (INSERT ...) UPDATE sections SET available = available -
(SELECT count(*) FROM inserted)` lost 1 to 3 of 120 acknowledged orders, and committed the rows before one that violated
a check.

**Cause.** The escrow update took any error of its amount or bounds for a reason to run the locked update, which was
expected to meet the error again. The `WITH` query was already marked as filled, so it returned the rows that it had. A
redirect or retry error of the transaction layer was lost in the same way.

**Fix.** A `WITH` query and an uncorrelated subquery keep their error for every later reader. Only an error for which
`sqlerr.IsCausedByValues` holds is left to the locked update. `Batch.ProcessStaged` had the same pattern, and keeps the
error of a row. The other discarded errors of `internal/sql` were listed with `errcheck -blank` and `nilerr`: those on a
statement's path belong to estimates and hints that evaluate no subquery, routine or volatile function.

**Rejected.** Returning every error: an update that matches no row would fail on an amount that PostgreSQL never
evaluates.

**Cost.** None.

**Test.** `internal/sql/testdata/own_writes.sql`, with outcomes recorded from PostgreSQL.
