# No column could be appended to an old view with NULLIF of a domain

Found by an independent tester (a model). It was a regression before the release of 0.6.0.

**Symptom.** After the upgrade, `CREATE OR REPLACE VIEW` got 42P16 "from numeric(6,2) to numeric" for a column that it did not change.

**Cause.** The [current binding rules](../../decisions/binding-versions.md) drop the modifier with the domain. A replacement could differ from the stored type only by a domain.

**Fix.** If the current rules change a column type of an old view and the old rules do not, the replacement keeps the old rules. So it can also run again. Accepting any missing modifier was rejected,
because the view would silently round the values of another expression.

**Cost.** The appended columns have the old rules too. A query with `ARRAY[...]` of a domain over an array still gets 0A000, like any new text with it.

**Test.** `TestColumnCanBeAppendedToOldView` in `internal/sql`.
