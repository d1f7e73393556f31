# New columns of a system table shifted those of a view

Found by an independent tester (a model). `SELECT s.*, 'production'` over `spate_slow_statements` returned the new column `causes`.

**Cause.** Stored text keeps its stars, and only a schema change of the relation lists its columns.

**Fix.** The review replaces the table by a subquery with the columns of the version that stored the definition, or with which the view has its number of columns. `laterSystemColumns` must list each column that a release adds.

**Cost.** None.

**Test.** `ddl.TestUpgradeKeepsLaterColumnsOfSystemTableOutOfStars`.
