# Foreign-key checks failed in every 256th partition group

Found by an independent tester (a model). Deleting any parent row gave XX000 if an unindexed child was in group 255, 511
and so on.

**Cause.** `keys.PrefixEnd` of a prefix without elements dropped the last byte of the group.

**Fix.** `findChildren` uses the span of the index when no key element is fixed.

**Cost.** None.

**Test.** `TestForeignKeyCheckScansChildOfAnyGroup`.
