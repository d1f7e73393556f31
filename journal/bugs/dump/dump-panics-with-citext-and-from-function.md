# pg_dump failed with citext and a function in FROM

Found by an independent tester (a model).

**Symptom.** With `citext` installed, `pg_get_viewdef` gave XX000 for any view with a function in `FROM`.

**Cause.** The syntax tree of such a function has a nil list item, which the traversal passed to its visitor.

**Fix.** `catalog.VisitChildren` skips nil items, for every visitor.

**Cost.** None.

**Test.** `TestPrintedDefinitionsKeepOverloadsAndArbiters`.
