# A load did not hold a table that a nested trigger found through an inherited path

Found by an independent tester (a model), in [the narrowing by schemas](load-delays-index-of-same-name-in-other-schema.md). A concurrent index on such a table
aborted the `COPY`.

**Cause.** Each nested table's routines were searched with the session's path, without the `SET search_path` of the routine that writes that table. A change of the role,
and so of `$user`, was ignored.

**Fix.** The schemas accumulate from table to table. A text that sets the role counts like one that sets the path.

**Cost.** Such a load can delay a change of a table that only shares a name with a used one.

**Test.** `sim.TestLoadHoldsTableOfPathThatNestedTriggerInherits`.
