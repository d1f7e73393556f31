# A statement with nested row types never finished planning

Found by an independent tester (a model).

**Symptom.** 40 levels of `(SELECT s AS x, s AS y FROM ...) s` ignored the timeout.

**Cause.** Functions on types visit each path of a shared row type, here 2^40.

**Fix.** A type knows its number of nested fields. An expression whose type has more than 16,384 gets `54001`.

**Rejected.** Memoizing `IsOrdered` would leave the other functions that visit fields.

**Cost.** None.

**Test.** `TestRecordNestingIsLimited` in `sql`.
