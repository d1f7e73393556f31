# The expressions of a buffered cursor kept the settings of DECLARE

Found by an independent tester (a model). After `SET timezone`, `FETCH` returned `starts_at::text`, and times within records, in the earlier zone. `current_setting` and `current_user` were stale too.

**Cause.** A cursor without side effects runs ahead of its fetches, and the proxy can format only whole columns again.

**Fix.** The node reports which settings the query has actually read, in its expressions or its routines, or for the text of a record. A fetch that would return a row gives 0A000 while one of
them has another value. For a cursor `WITH HOLD`, the expressions are compared at the commit, which is when PostgreSQL evaluates them.

A tester showed that the first version refused too much. What a query reads before its first row, as for a sort or an uncorrelated subquery, now counts only until the first fetch.
A routine's own search path, a record without times, and the addition of hours do not count.

**Rejected.** Suspending every cursor on its node, [again](buffered-cursor-ignores-later-statements.md), or each with a stable call. `to_char`, `concat` and `now() - interval` are stable, so ordinary exports would hold
statement memory while their client is idle, for the sake of a rare order of statements.

**Cost.** An error where PostgreSQL has rows, also if the new value would not have changed them.

**Test.** `proxy.TestBufferedCursorIsRefusedOnlyAfterChangeOfSettingThatItRead`.
