# The upgrade overwrote correct generated values and index entries

Found by an independent tester (a model). The first [fix for outdated indexes](upgrade-keeps-indexes-of-changed-functions.md) caused it.
A stored fee doubled, and a lookup by day missed its row.

**Cause.** Every expression that called a routine was recomputed, with the routine's current body and in UTC.

**Fix.** From catalog version 2, the upgrade changes no row and validates no check. It rebuilds only indexes that can reach a changed
construct. An index that it cannot rebuild [becomes invalid](upgrade-keeps-outdated-index-valid.md), and is logged.

**Rejected.** Recomputing generated columns under the same narrow rule: the value from a replaced routine cannot be computed again.

**Cost.** Generated values keep the results of e172df4 until their inputs are updated. An index whose routine both uses a changed construct
and, although declared immutable, depends on the session must be created again from the application's session.

**Test.** `TestUpgradeOfVersion2KeepsResultsThatItCannotReproduce` in `internal/sim`.
