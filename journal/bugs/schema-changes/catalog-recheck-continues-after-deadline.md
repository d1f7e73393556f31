# The repeated read of a system table continued after its deadline

Found by an independent tester (a model), in the fix of [the panic in that read](catalog-recheck-panics-at-yield.md). With a filter that hashes 10 MB for each row, `CREATE TABLE` in another database and `spate scale` waited 4 s.

**Cause.** The deadline failed each evaluation of the filter, but the read keeps a row whose filter fails, and went on to the next. The panic had ended that loop.

**Fix.** The loop ends with the context, as the tester proposed. The wait is then 0.24 s.

**Test.** `exec.TestRepeatedReadOfSystemTableStopsAtEndOfContext`. Both results are then empty, and so equal; `sql.TestChangedCatalogResultIsNotAcceptedAfterEndOfContext` shows that they count as changed.
