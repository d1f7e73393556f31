# Open differences from PostgreSQL in SQL

Found by independent testers (models), and by comparisons with PostgreSQL 18 during the fixes of related bugs. No fix was tried
for these. Each has a test in `internal/sql/known_bugs_test.go` that asserts both Spate's answer and PostgreSQL's. Most causes
are inferred from the symptom.

| Symptom | Cause, or why it is open |
|---|---|
| A stored value that violates a `NOT VALID` domain check gives `23514` when it is copied, cast or passed within its domain | Domains are checked where a value is used, not where it is converted. Moving the checks could miss a conversion and admit invalid data, to remove a safe error. |
| `GROUP BY` accepts the columns of a subquery that its table's primary key determines, and a whole row of grouped columns; PostgreSQL gives `42803` | The check runs after subqueries are merged. Each such value is unique in its group, and a refusal would break stored views. |
| `DROP COLUMN` gives `2BP01` for a column that only the alias list of a view's join names | A view is stored as text, in which the aliases would shift. |
| A volatile output is not evaluated beside an empty set | PostgreSQL evaluates it once more per set than there are rows. Following that would repeat the side effects of working queries. |
| An upsert updates a row that its own routine has inserted, where PostgreSQL gives `21000`; `FOR UPDATE` returns a row that its own routine has changed | The set of a statement's changed rows omits those of its routines. Telling them apart needs another read per row. |
