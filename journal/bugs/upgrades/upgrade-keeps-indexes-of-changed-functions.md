# After an upgrade, indexes on corrected functions missed rows

Found by an independent tester (a model). Lookups in an index that e172df4 had built missed its rows, and duplicates committed.

**Cause.** Fixes changed the results of immutable expressions: routines with a domain that has a precision, casts to `citext`,
`{n,n}?` in patterns, nested row comparisons, and the type of `NULLIF(date, timestamp)`. The built-in time zones can also differ from
a host's. The upgrade recomputed stored results only for catalog version 1.

**Fix.** The catalog has version 3. The upgrade rebuilds an index of an earlier version that can reach a domain with a precision, a cast to
`citext` or a quantifier `{m,n}`; if it calls no routine, also `NULLIF`, `ROW` or `AT TIME ZONE`. A key gets the current type of its
expression. New duplicates are treated as for [case mapping](../../decisions/case-mapping.md): no row is deleted.
[Generated values and checks are kept](upgrade-overwrites-stored-generated-values.md). Patterns in columns and dynamic SQL are not examined.

**Failed attempt.** The upgrade ran only in the default database, the only one of version 1. With such an expression in another, every
statement retried without end. It runs in each database.

**Rejected.** Undoing the fixes: the one for domains prevents wrong amounts in plain use. Recomputing every expression: an index on
`lower(email)` would delay the upgrade for nothing.

**Cost.** The first statement after the upgrade, or after a restore of an older backup, waits for the recomputation.

**Test.** `TestChangedResultsOfVersion2AreUpgraded` and `TestUpgradeCoversAllDatabases` in `internal/sim`.
