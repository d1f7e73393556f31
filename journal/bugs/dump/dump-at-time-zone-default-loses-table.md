# A default with AT TIME ZONE could not be restored

Found by an independent tester (a model).

**Symptom.** `pg_restore` gave a syntax error, and lost the table.

**Cause.** Calls were printed without parentheses, also those with operator syntax.

**Fix.** `AT TIME ZONE`, `OVERLAPS` and `IS NORMALIZED` get parentheses.

**Cost.** None.

**Test.** `TestPrintedDefinitionsKeepTheirMeaning` and its variant on PostgreSQL.
