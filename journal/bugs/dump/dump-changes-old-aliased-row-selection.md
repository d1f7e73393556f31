# A dump changed an earlier version's view with (x).name and column aliases

Found by an independent tester (a model). A view of d124d5a with `SELECT (x).a FROM t x (b, a)` returned the other column after an upgrade, `pg_dump`
and a restore. `(x).*` got other column names. `BEGIN ATOMIC` bodies were affected too.

**Cause.** Since [new text uses the aliases](../queries/expanded-row-ignores-column-aliases.md), stored text and new text differ in meaning, and the stored text was printed unchanged.

**Fix.** `ddl.ReplaceAliasedSelections` prints such a selection as `(COALESCE(x)).a`, to which no alias applies. In a grouped query,
it prints the column's alias, `x.b AS a`. PostgreSQL reads both forms in the same way.

**Test.** `ddl.TestPrintedOldAliasedSelections`.
