# The dump of a view with ambiguous aliases does not restore

Found by an independent tester (a model), among 2,560 generated views and routines. The restore reports an error, and the view is missing or has one row of NULLs.

| View | Fails on | Probable cause |
|---|---|---|
| A grouped `(x).a` with column aliases, and another `(y).a` whose alias repeats a column name | Both; d124d5a restored some into Spate | [One printed form](dump-of-grouped-aliased-row-view-not-restorable.md) is chosen for the whole definition, and each selection needs another |
| An earlier version's `(x).*` whose alias repeats a column name, after `ADD COLUMN` | Both | The star is expanded by name |
| `(x).b` with column aliases and `GROUP BY x` | PostgreSQL | Only Spate accepts the printed selection of a grouped row |
| A join whose alias is also a column's name, [grouped by a primary key](dump-grouped-view-with-json-after-add-column.md), after `ADD COLUMN` | PostgreSQL | The table stays in a subquery, which hides its key |

**[Later fix](../../decisions/old-definitions.md).** The first three are printed correctly, and the fourth refuses `ADD COLUMN` (`ddl/print_test.go`).
