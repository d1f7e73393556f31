# A portal called volatile functions and locked rows beyond its row limit

Found by an independent tester (a model), and by comparing transcripts with PostgreSQL 18.

**Cause.** Only the proxy applied the limit of Execute. The node ran the query to its end.

**Fix.** Such a query runs as a cursor on the node, whose first fetch is part of the same step and so keeps speculation and redirects. Each
step names the cursors closed before it, so a pipeline does not accumulate them. A query whose plan or `LIMIT` cannot exceed the limit runs
directly, because drivers use a limit of 1 for ordinary calls.

**Cost.** Such a portal locks its rows one at a time, and each further Execute is a request, which can get `40001`.

**Test.** `internal/proxy/testdata/volatile_portals.txt`, recorded from PostgreSQL.
