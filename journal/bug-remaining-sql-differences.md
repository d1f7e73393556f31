# Open differences from PostgreSQL in SQL

Found by independent testers (models), and by comparisons with PostgreSQL 18 during the fixes of related bugs. No fix was tried
for these. Each has a test in `internal/sql/known_bugs_test.go` that asserts both Spate's answer and PostgreSQL's. Most causes
are inferred from the symptom.

| Symptom | Cause, or why it is open |
|---|---|
| `UPDATE` or `DELETE` changes a row that the trigger of a `WITH` query in its `WHERE` has updated; PostgreSQL gives `27000` | The condition runs before the row is read. Both changes apply, in order. |
| A lazy optional empty group captures NULL | The matcher skips the group. |
| A stray `T` after the time of a timestamp is accepted | Not analyzed. The value is that of the input without it. |
| A deletion that leaves no orphan succeeds where PostgreSQL gives `23503` | `NO ACTION` checks [wait for all cascades](bug-after-trigger-runs-after-all-cascades.md). |
| `UPDATE ... FROM` evaluates a volatile assignment once per target row, not per match | Further matches are skipped before the assignments. |
| A row variable has NULL in a column added after it was filled; PostgreSQL gives `42703` | It is [converted to the new type](bug-row-variable-keeps-layout-after-alter.md). |
| The definition of an index omits `COLLATE` | It is not stored. Every accepted collation sorts alike. |
| Assigning a column's current value skips a `NOT VALID` domain check | The writer compares values, and does not know the assigned columns. |
| `DROP COLUMN` succeeds under a trigger condition with `ROW(new.*)` | The star is expanded when the condition is compiled. |
