# The upgrade set a referencing column to NULL

Found by an independent tester (a model), in an unreleased attempt at [generated texts of intervals](upgrade-from-0-4-keeps-generated-interval-text.md).

**Symptom.** A generated `duration::text` had been written in `iso_8601`, and a foreign key referenced it with `ON UPDATE SET NULL`. After the upgrade the referencing column was NULL for good.

**Cause.** The upgrade computed the column again by an ordinary update, which runs referential actions. It also overwrote primary keys and hashes of such a text, and all statements waited for the scan: 16 s for a million rows.

**Fix.** The attempt is undone, so the upgrade keeps those values.

**Cost.** The earlier bug is open again.

**Test.** `ddl.TestKnownBugUpgradeKeepsGeneratedIntervalText` requires the stored value.
