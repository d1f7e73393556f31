# Locking one row again lifts the bound on absent keys

Found by an independent tester (a model). A loop that locked an absent key and the same existing row committed 3,000,000 locks, against a [bound](../resource-limits/locks-on-absent-keys-spill-without-bound.md) of 520,000.

**Cause.** Each locking read counted as another existing row.

**Fix.** A row counts only if the transaction does not hold its exclusive lock in memory yet. That costs one lookup for each exclusive read.

**Test.** `TestRepeatedLockOfOneRowDoesNotRaiseBoundOnAbsentKeys`.
