# The upgrade kept the old key type of NULLIF in an index with a routine

Found by an independent tester (a model). Lookups missed old and new rows.

**Cause.** The upgrade ignored `NULLIF` in an index that calls a routine. Entries were encoded as `timestamp`, and lookups as `date`.

**Fix.** The upgrade compiles the keys of such an index, and rebuilds it if a key's type differs from the stored one.

**Rejected.** Rebuilding all of them: a routine such as `NULLIF(input, '')::timestamptz` would run in the wrong time zone.

**Cost.** An index with a routine whose values change but whose key types do not, as with nested row comparisons, must be created again by
hand.

**Test.** `TestUpgradeDetectsChangedKeyTypeInIndexWithRoutine` in `internal/sim`.
