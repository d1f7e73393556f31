# A stable function in a cursor saw an empty table

Found by an independent tester (a model). After its transaction had indexed or rewritten the table, the function counted 0 of
1,000 rows.

**Cause.** It was planned with the new catalog, but read at the savepoint of the cursor, which hides every entry of the new
index.

**Fix.** If the transaction has built an index since that savepoint, such statements are planned with the catalog of the
savepoint. The old storage exists until the commit.

**Cost.** In that case the function does not see objects created since the savepoint either.

**Test.** `sim.TestStableFunctionInCursorReadsRowsFromBeforeIndexBuild`.
