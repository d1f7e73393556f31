# A dumped view with (t).* does not restore after a column name is reused

Found by an independent tester (a model). Open. After a column is renamed and its old name is added again, the dump of a view with `(shows).*` gives
`42702` in Spate. The view itself gives the right rows, and so does the printed query in PostgreSQL.

**Cause.** The text [names the table with column aliases](bug-dump-whole-row-lacks-added-column.md), and an enclosing query restores the view's column names.
Spate expands `(shows).*` to the table's current names, not to the aliases, so the enclosing query sees the reused name twice.

**Not attempted.** Expanding to the aliases would change the output names of existing queries and stored views.

**Test.** `ddl.TestKnownBugPrintedExpansionOfRowIsAmbiguous`.
