# A dump made citext comparisons case-sensitive

Found by an independent tester (a model).

**Symptom.** Restored views returned other rows.

**Cause.** Only binary operators were qualified for the empty search path of a restore.

**Fix.** Subquery operators, `min` and `max` are qualified. `BETWEEN`, `NULLIF` and `CASE` are spelled out. Row comparisons and
`IS DISTINCT FROM`, which have no syntax for a schema, compare `lower` values.

**Cost.** None.

**Test.** `TestPrintedDefinitionsKeepTheirMeaning` and its variant on PostgreSQL.
