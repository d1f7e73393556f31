# A trigger on a generated column missed the change of a BEFORE trigger

Found by an independent tester (a model). `AFTER UPDATE OF doubled` did not fire when a `BEFORE` trigger changed the input of that generated column.

**Cause.** Only the statement's own assignments counted. In PostgreSQL, every generated column counts as updated once the table has a `BEFORE UPDATE` row trigger.

**Fix.** `matchesTrigger` has that rule, which the computation of the columns already had.

**Cost.** Such a trigger fires for every update.

**Test.** The last statements of `internal/sql/testdata/trigger_order.sql`.
