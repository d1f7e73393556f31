# Open differences from PostgreSQL in SQL

Found by independent testers (models), and by comparisons with PostgreSQL 18 during the fixes of related bugs. No fix was tried
for these. Each has a test in `internal/sql/known_bugs_test.go` that asserts both Spate's answer and PostgreSQL's. Most causes
are inferred from the symptom.

| Symptom | Cause, or why it is open |
|---|---|
| The definition of an index omits `COLLATE` | It is not stored. Every accepted collation sorts alike. |
| `DROP COLUMN` succeeds under a trigger condition with `ROW(new.*)` | The star is expanded when the condition is compiled. |
