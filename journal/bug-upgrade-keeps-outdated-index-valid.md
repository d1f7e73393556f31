# The upgrade kept an outdated index valid

Found by an independent tester (a model). After one row overflowed a domain, lookups missed other rows and returned a deleted one.

**Cause.** An index of catalog version 2 stayed valid when its rebuild failed.

**Fix.** An index of any version that the upgrade cannot rebuild keeps its entries and becomes invalid, and the log names it.

**Rejected.** Dropping the entries: those whose keys are unchanged still refuse duplicates.

**Cost.** Until the index is created again, queries and `ON CONFLICT` do not use it, and it accepts a duplicate of a row whose key has
changed.

**Test.** `TestUpgradeInvalidatesIndexesThatItCannotRebuild` in `internal/sim`.
