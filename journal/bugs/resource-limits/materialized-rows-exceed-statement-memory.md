# Rows that a correct plan must hold exceeded the memory of a statement

Two fixes of wrong answers had made queries give 54000 that PostgreSQL runs: [a `WITH` query with several references](../queries/inlined-cte-yields-different-rows.md) is materialized, and
[a sort before a call with side effects](../../decisions/conservative-plan.md) can neither discard rows nor read a volatile input twice.

**Cause.** No operator could write rows to a file, because slots have no types at run time, and every encoding needed one.

**Fix.** `types.TemporaryEncoding` writes values by their representation, and `exec.rowFile` holds such rows in segments of 16 KiB. A `WITH` query moves its rows there once the statement uses half of its memory.
The sort writes a sorted run at each quarter, and merges the runs. The keys of `DISTINCT` use the set that already spills for scans; without that the original query still failed.

**Rejected.** Spilling a recursive query: one without an end would fill the disk before it failed. Several passes over the file, as for a repeatable input, take quadratic time.

**Cost.** A `WITH` query or `DISTINCT` that takes between half and all of a statement's memory now uses the file, the latter with a read and a write for each new key.

**Test.** `sql.TestMaterializedWithQuerySpills`, `sql.TestSortOfUnrepeatableRowsSpills` and `sql.TestWithQueryThatCannotSpillExceedsMemory`.
