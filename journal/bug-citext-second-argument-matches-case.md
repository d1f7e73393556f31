# strpos and replace matched case if only a later argument was citext

Found by an independent tester (a model). `strpos($1, word)` missed rows. PostgreSQL ignores case there, and the documents
promise `0A000`.

**Cause.** The refusal looked only at the first argument.

**Fix.** It looks at the first argument that has a type, which decides the overload in PostgreSQL. Stored text is exempt, so
that an existing check or index leaves its table writable.

**Cost.** Such queries, [where case can matter](bug-upgraded-citext-routine-blocks-writes.md), need a cast to `text`, or `lower`.

**Test.** `TestCaselessOverloadsAreRefused` in `internal/sql`.

**Open.** Views, checks and indexes that earlier versions stored still match case. Ignoring case there would contradict their stored
index entries and the rows that their checks have admitted, and a refusal would make their tables unwritable.
`TestKnownBugOldViewMatchesCaseOfCitextArgument` in `internal/sql/ddl` shows it.
