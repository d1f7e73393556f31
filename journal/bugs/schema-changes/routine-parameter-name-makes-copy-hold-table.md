# A load holds a table that has the name of a variable of its routine

Found by an independent tester (a model). An index or generated column of the loaded table calls `join_tags(tags text[])`, and `ADD COLUMN` on an unrelated table `tags` waits until the `COPY` ends. A PL/pgSQL variable does the same.
For checks, 0.5.0 has it too. For indexes and generated columns it is a regression of [the fix that follows them](generated-column-of-load-is-not-held.md).

**Cause.** `listNamedObjects` takes every identifier of a quoted body for the name of a table. A `RETURN` body is stored with `$1`, and is not affected.

**Open.** Two repairs were rejected by reading; neither was built.

- Skipping the names of parameters and variables would miss `SELECT count(*) FROM tags` in a routine that also has a parameter `tags`, and the `COPY` would get 40001. A safe fix needs the syntax tree of each statement of the body.
- Undoing the earlier fix would again abort a `COPY`, whose client must then send all input again. The wait fails no load, and `lock_timeout` bounds it.

**Test.** `sim.TestKnownBugVariableNamedLikeTableMakesCopyHoldUnusedTable`.
