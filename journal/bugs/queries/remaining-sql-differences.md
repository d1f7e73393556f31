# Open differences from PostgreSQL in SQL

Found by independent testers (models), and by comparisons with PostgreSQL 18. Each is what the fix of a related bug leaves, and has a
test in `internal/sql/known_bugs_test.go` that asserts both Spate's answer and PostgreSQL's.

| Symptom | Why it is open |
|---|---|
| A stored value that violates a `NOT VALID` domain check gives `23514` when a routine assigns or returns it | See [the partial fix](../types/stored-value-fails-unvalidated-domain-check.md). |
| `GROUP BY` accepts a whole row whose columns are all grouped; PostgreSQL gives `42803` | A whole row is bound as a row of its columns. The value is unique in its group. No fix was tried. |
| A statement succeeds, with valid keys, where PostgreSQL gives `23503` between two referential actions on one row | The checks of the rows that an action changes follow the later actions. No fix was tried. |
| A volatile output runs once per row of a set that has rows | PostgreSQL calls it once more, and discards the value. Following that would repeat the side effects of working queries. |
| `FOR UPDATE` in the `FROM` clause of an `UPDATE` returns rows that this `UPDATE` changes | PostgreSQL omits those that its plan has already changed, so its result depends on the join method. Spate gives that of PostgreSQL's hash join, as the test shows. Omitting written rows made Spate's result depend on its batch boundaries. |
| A stable routine that is both an output and a sort key runs twice per row, with or without `FOR UPDATE` | Only its duration or a side effect, such as `nextval`, shows that. No fix was tried. `TestKnownBugSelectedStableSortKeyIsCalledTwice` shows it. |
