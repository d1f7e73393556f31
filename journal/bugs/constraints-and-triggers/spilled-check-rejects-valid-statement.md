# A statement that passed in memory got 23503 once its events spilled

Found by an independent tester (a model). `WITH deleted AS (DELETE ... RETURNING ...) INSERT ...` on a self-referencing table with
`ON DELETE CASCADE` and an `AFTER` trigger gave `23503` if its events spilled and a new row referenced one that a cascade of the statement deleted.
So did `MERGE`. It was a regression of [the spill file](../resource-limits/delete-of-referenced-rows-exceeds-memory.md).

**Cause.** Segment boundaries decided when checks ran. In memory, each check whose parent exists before the first trigger is discarded, and the others
wait for the actions that precede the next trigger. A spilled check was first examined when its segment was loaded, and ran at the end of that segment.

**Fix.** Spilled checks follow the schedule of those in memory. `filterSpilledChecks` visits each segment before the next trigger, and the checks of a
finished segment wait in `dueFile`.

**Cost.** A segment with checks is read twice, and checks that wait are written to a second file.

**Comparison.** Random `DELETE`, `UPDATE`, `WITH` and `MERGE` statements on two tables with four foreign keys ran in memory, and with a spill every few rows.
Before the fix, 86 of 9,000 had another SQLSTATE; after it, 4 of 37,500. Two differences remain:

- In those 4, `SET DEFAULT` assigns a deleted key and a later action removes or repairs the row. Memory
  [accepts that](../queries/remaining-sql-differences.md); the spilled run gives `23503`, as PostgreSQL did for the one that was compared.
- The children of one parent can be visited in another order if an action has just moved them there. That order is unspecified.

**Test.** `sql.TestSpilledChecksHaveTheResultOfChecksInMemory`.
