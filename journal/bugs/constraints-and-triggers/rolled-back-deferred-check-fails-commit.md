# The deferred check of a rolled-back row failed the commit

Found by an independent tester (a model). Under a `NOT VALID` foreign key with an old orphan, inserting that key and rolling back to a savepoint gave 23503 at `COMMIT`.

**Cause.** A check tests all rows with its key, so `ROLLBACK TO` removed none. That is harmless only for a valid constraint.

**Fix.** The checks are grouped by savepoint, and a rollback marks its groups. A marked check is skipped if its constraint is `NOT VALID`; any other still runs, and
passes.

**Cost.** 24 bytes for each savepoint with deferred checks.

**Test.** `sim.TestRolledBackDeferredCheckIgnoresOldOrphan`.
