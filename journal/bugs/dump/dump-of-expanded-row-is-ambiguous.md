# A view with (t).* followed later columns, and its dump did not restore

Found by an independent tester (a model): after a column was renamed and its old name was added again, the dump of a view with
`(shows).*` gave `42702` in Spate, and its printed text `0A000`. The search for the cause found a wrong answer: after `ADD COLUMN`,
`SELECT (s).*, 5 AS number` returned the new column as `number`, and a `UNION` gave `42601`.

**Cause.** The whole row of a projection has the table's current columns, and the star selected all of those.

**Fix.** In stored text, the star selects the columns of that table's projection, under their original names. That also repairs
existing views. The printed text lists them. A routine that returns the table's rows keeps all current columns.

**Cost.** The printed text of such a view has qualified names with any search path.

**Test.** `ddl.TestExpandedRowsKeepTheirColumns`, its variant on PostgreSQL, and `ddl.TestExpandedRowInBodyGainsColumnOnlyAsResult`.
