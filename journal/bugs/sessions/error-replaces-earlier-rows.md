# The error of a query replaced its earlier rows

Found by an independent tester (a model). PostgreSQL sends the rows that a query has produced, and then its error.

**Cause.** The node discarded the unsent rows of every failed statement, which is right only for `RETURNING`. The proxy discarded those of a failed
fetch, which is right only for `FETCH`.

**Fix.** A query keeps its rows, which are confirmed together with the error. A further Execute message gets the rows of its failed fetch. A conflict or
a cancellation still replaces the rows, because nothing has confirmed them. It costs nothing.

**Test.** `internal/proxy/testdata/rows_before_errors.txt`, recorded from PostgreSQL.
