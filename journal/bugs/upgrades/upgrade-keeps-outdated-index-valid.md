# The upgrade kept an outdated index valid

Found by an independent tester (a model). After one row overflowed a domain, lookups missed other rows and returned a deleted one.

**Cause.** An index of catalog version 2 stayed valid when its rebuild failed.

**Fix.** An index of any version that the upgrade cannot rebuild keeps its entries and becomes invalid, and the log names it.

Writers ignore the entries of such a unique index, and compare each new key with every row, in the application's session. That also serves
`ON CONFLICT`. A row whose key cannot be computed collides with none.

**Rejected.** The first fix relied on the old entries, which accepted a duplicate of a row whose key had changed, and refused its former key.
Refusing all writes would keep the user from repairing the row that fails.

**Cost.** Until the index is created again, queries do not use it, and each new key scans and locks the table.

**Test.** `TestUpgradeInvalidatesIndexesThatItCannotRebuild` and `TestIndexThatUpgradeLeavesInvalidRejectsDuplicatesOfOldRows` in `internal/sim`.
