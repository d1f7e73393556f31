# A SELECT runs the reader's function as the table's owner

Found by an independent tester (a model), in [a fix](../resource-limits/safe-cast-index-exceeds-statement-memory.md) that was not yet in main. An indexed routine called `lower`
without a schema. A role with only `SELECT` put its own `lower` first in its search path, and that function changed a table with the owner's privileges.

**Cause.** `table.EntryClassifier` computed the key as the owner, but with the reader's search path. A temporary view of the reader could replace a table in the same way.

**Fix.** It computes the key with `search_path = pg_catalog`, and without the temporary schema, also in routines with `SET search_path`.

**Rejected.** Running as the reader would give the owner's code the reader's privileges in a query that names no routine. Adding `public` to the path is unsafe where others may create in it.

**Cost.** A routine with unqualified names outside `pg_catalog` fails in that computation. Results stay right, but the scan then [keeps each primary key in memory](../resource-limits/nested-routine-index-exceeds-statement-memory.md).

**Test.** `ddl.TestIndexScanRunsNoRoutineOfReaderAsOwner`.
