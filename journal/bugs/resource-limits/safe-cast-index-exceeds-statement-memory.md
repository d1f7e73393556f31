# A scan of an index on a routine with an exception handler gave 54000

Found by an independent tester (a model). With an index on `(show, try_int(code))`, `count(*) WHERE show = 1` exceeded the statement's memory at 800,000 rows.

**Cause.** The [fix for stale entries](../types/stale-domain-index-read-after-drop-domain.md) removed duplicates with a set of all primary keys.

**Fix.** `table.EntryClassifier` compares each entry with its fetched row.

- An entry with the row's present key is accepted.
- One that differs in a plain column, or whose row also has an entry with its present key, is skipped.
- Otherwise the routine's results have changed since the row was written. Only these rows enter the set, which an intact index leaves empty.

That needs no memory, so it covers every index on a user-defined routine. Without a handler, an updated row used to appear twice after `CREATE OR REPLACE`.
The routine runs as the table's owner [with a fixed search path](../privileges/select-runs-reader-function-as-table-owner.md), and its error only means that the row has no present key, because the query need not name it.

**Rejected.** Accepting only present keys loses rows in a query on the leading column. A table scan instead of the index conflicts with every write.

**Cost.** One more evaluation of the key per row, unless equalities fix the whole key. Such a scan tests `INCLUDE` columns after the fetch.
With the fetch, `count(*)` of 200,000 entries took 0.87 s, against 0.02 s at d124d5a, in one run on a busy machine.

**Test.** `ddl.TestScanOfIndexOnCatchingRoutineNeedsNoMemoryPerRow`, and `ddl/testdata/repeated_index_entries.sql`, with outcomes recorded from PostgreSQL.
