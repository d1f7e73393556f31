# Two references to a WITH query saw different rows

Found by an independent tester (a model). One statement picked two free seats in a `WITH` query, marked seats 1 and 2 as sold, and issued tickets for 9 and 10.

**Cause.** Each reference got its own copy of a query whose top level only filters and projects, although a subquery had `LIMIT` or `row_number()`.
The copies needed different columns, and so read different indexes.

**Fix.** A query is copied only if no query inside it depends on row order, including those of views and of inlined `WITH` queries, or if it is `NOT MATERIALIZED`.
One whose name occurs once in the statement still merges. The count omits the query's own definition and earlier ones, where the name can mean a table; counting those turned a lookup into a full scan, as an independent tester (a model) found. It ignores other scopes, so it can be too high.

**Rejected.** Not merging such a query at all would lose the indexes of queries with one reference.

**Failed attempt.** The first version counted every aggregate as dependent on row order. An independent tester (a model) got 54000 for two lookups in 600,000 rows `WHERE id > (SELECT min(id) ...)`.

**Second fix.** The copies had the same rows, but not the same order, so references with `LIMIT` and no `ORDER BY` differed. A statement with two such readers
now materializes its queries with several references (`comparesRowOrders`). Materializing them always, as PostgreSQL does, would turn lookups into full scans.

**Cost.** As in PostgreSQL, such a query with several references is computed without their conditions. Its rows [can go to a file](../resource-limits/materialized-rows-exceed-statement-memory.md).

**Test.** `internal/sql/testdata/with_references.sql`, with outcomes recorded from PostgreSQL; `TestWithQueryIsMaterializedOnlyIfCopiesCanDiffer`.
