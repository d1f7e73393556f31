# A load did not hold a table that it reached through a generated column or an index

Found by an independent tester (a model). A generated column, index expression or index predicate of the loaded table used a domain or routine that read another table. `ADD COLUMN` on that committed, and the `COPY` got `40001`.

**Cause.** `listSourcesOfRoutines` had its own list of a table's expressions, with only defaults and checks.

**Fix.** It uses `Table.ListExpressions`.

**Cost.** The change waits for such a load, and [needlessly](routine-parameter-name-makes-copy-hold-table.md) if a variable of such a routine has the name of the table.

**Test.** `sim.TestLoadHoldsTablesThatItReachesIndirectly`.
