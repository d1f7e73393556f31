# A cursor refused FETCH after a setting that could not affect its rows

Found by an independent tester (a model). A job set the time zone, the tenant or the search path for each row of a cursor, and its next `FETCH` or `MOVE` gave 0A000.
The query had `now() - interval '1 hour'`, a sort, an uncorrelated subquery, `row(id)`, or a routine with its own `SET search_path`.

**Cause.** 1b5a083b, the fix of [stale settings in buffered cursors](buffered-cursor-keeps-settings.md), reported every read of a setting as a dependency of all remaining rows.

**Fix.** cccaaada counts what precedes the first row only until the first fetch. A routine's own search path, a record without times, and the addition of hours do not count.

**Cost.** A setting that the remaining rows have read still gives 0A000, also if its new value would not change them.

**Test.** `proxy.TestBufferedCursorIsRefusedOnlyAfterChangeOfSettingThatItRead`.
