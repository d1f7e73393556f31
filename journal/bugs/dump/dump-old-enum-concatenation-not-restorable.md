# The dump of an old implicit enum conversion did not restore

Found by an independent tester (a model). A generated column of e172df4 with `'is ' || status`, `text(status)` or only `status` gave 42P17.

**Cause.** [The immutable form](dump-of-enum-cast-or-citext-join.md) replaced only casts with cast syntax.

**Fix.** It also replaces the operands of `||`, the argument of a call of a type name, and a value that is assigned to a string column.

**Second fix.** `ON CONFLICT ((status::text))` did not match a restored index, and gave 42P10. Inference now also tries the index with that `CASE`, which its error text identifies, replaced by its operand
(`ddl.TestConflictTargetMatchesRestoredOldEnumIndex`). PostgreSQL has no such index, so it cannot infer one.

**Test.** `ddl.TestPrintedOldEnumCasts` and its variant on PostgreSQL.
