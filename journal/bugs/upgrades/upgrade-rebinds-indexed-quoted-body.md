# Corrected binding rules changed the keys of an index on a quoted body

Found by an independent tester (a model).

**Symptom.** After the upgrade, an index on a routine with `NULLIF(timestamp, timestamptz)` missed its rows and accepted duplicates. It was a regression before the release of 0.6.0.

**Cause.** Stored text [keeps the rules of its release](../../decisions/binding-versions.md), but a quoted body had no version.

**Fix.** The upgrade marks each quoted routine that an existing index or generated column can reach, and its statements keep the old rules. Replacing the routine removes the mark and rebuilds its indexes, also if the text is the same, [unless a generated column can call it](replaced-routine-changes-old-generated-column.md).

A rebuild was rejected: the upgrade has no session, so it must mark an index invalid if the entries of such a routine change.

**Cost.** Such a routine keeps its differences from PostgreSQL until it is replaced.

**Test.** `TestUpgradeKeepsBindingOfIndexedQuotedBodies` in `internal/sql/ddl`.
