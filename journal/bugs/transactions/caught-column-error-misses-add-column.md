# A transaction that caught an error about a missing column committed after ADD COLUMN

Found by an independent tester (a model). It caught 42601 of an `INSERT`, or 42703 of `%TYPE`, and wrote to a side table that the migration had already emptied.

**Cause.** Only 42703 of a statement declared a dependency on the row types, and the declarations of a routine declared none after an error.

**Fix.** Every compilation error declares the whole catalog and all row types.

**Cost.** A writer that continues after any compilation error conflicts with each `ADD COLUMN` in its database.

**Test.** `proxy.TestCaughtCompilationErrorConflictsWithAddedColumn`.
