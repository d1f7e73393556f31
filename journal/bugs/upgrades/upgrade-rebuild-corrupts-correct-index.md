# The upgrade replaced correct index entries by wrong ones

Found by an independent tester (a model). [Rebuilding every expression index](upgrade-misses-indexes-of-changed-routines.md) caused it. A routine that
depended on the search path or on `current_database()` gave other keys in the upgrade. Lookups missed old rows, and their duplicates were accepted.

**Cause.** The upgrade recognized a dependence on the session by a list of symptoms, which was incomplete.

**Fix.** It compares a hash of the rebuilt entries of an index on a routine with that of the stored ones. If they differ, nothing shows which are
right, so the index becomes invalid and is logged. Queries then scan the table, and a unique index is enforced by a scan. Both lists are gone.

**Rejected.** Invalidating each index whose evaluation reads a setting: it misses these cases, and hits every wrapper of `timestamptz::date` in UTC.

**Cost.** Two scans of the index. An index whose routine gives corrected results must be created again by hand,
unless [an allow-list covers the routine](upgrade-invalidates-index-on-pure-routine.md).

**Test.** `sim.TestUpgradeTrustsIndexOnRoutineOnlyIfItReproducesItsEntries`.
