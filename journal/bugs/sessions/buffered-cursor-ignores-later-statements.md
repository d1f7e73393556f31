# A buffered cursor kept the time zone of DECLARE, and let its table be dropped

Found by an independent tester (a model), and by comparing transcripts with PostgreSQL 18.

**Cause.** The proxy holds the formatted rows of a cursor without side effects, and the node has forgotten its query.

**Fix.** The node reports the relations of the query. The proxy sends those of its open portals with later statements, and a schema change of one
gives `55006`. After a change of `TimeZone` or `IntervalStyle`, the proxy formats `timestamptz` and `interval` columns and their arrays again.

**Rejected.** Suspending every cursor on its node: each would hold statement memory while its client is idle, and any fetch could get `40001`.
Expressions, and values within records, have [their own entry](buffered-cursor-keeps-settings.md).

**Cost.** As in PostgreSQL, a cursor must be closed before its table is altered.

**Test.** `internal/proxy/testdata/open_cursors.txt`, recorded from PostgreSQL.
