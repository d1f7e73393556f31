# The dump of an old implicit enum conversion did not restore

Found by an independent tester (a model). A generated column of e172df4 with `'is ' || status`, `text(status)` or only `status` gave 42P17.

**Cause.** [The immutable form](dump-of-enum-cast-or-citext-join.md) replaced only casts with cast syntax.

**Fix.** It also replaces the operands of `||`, the argument of a call of a type name, and a value that is assigned to a string column.

**Cost.** `ON CONFLICT ((status::text))` does not match a restored index, and gives 42P10.
`ddl.TestKnownBugConflictTargetMissesRestoredOldEnumIndex` shows it.

**Test.** `ddl.TestPrintedOldEnumCasts` and its variant on PostgreSQL.
