# An ordered SKIP LOCKED claim returned a rescheduled row at its old position

Found by an independent tester (a model). A job for 2030 was claimed before 2,996 jobs for 2020; 16 of 2,215 single statements were unsorted.

**Cause.** The merge of a sharded index buffers entries. The later fetch replaced the sort key by the row's current one, so the comparison after the lock saw no change.

**Fix.** The fetch compares the row with the elements of its entry that give the order, and drops an outdated entry before any lock. The scan then either reaches the new
entry, or validation meets it as a new match. So a postponed job causes no conflict.

An entry that differs from its row is read again, and kept if it still exists. Otherwise the scan would omit the rows of an index on a routine that is wrongly
declared `IMMUTABLE` (`sim.TestSkipLockedKeepsRowWhoseIndexExpressionHasChanged`).

**Cost.** One key encoding for each fetched row and sort key.

**Test.** `sim.TestSkipLockedOmitsOutdatedEntryWithoutConflict`, `sim.TestSkipLockedFollowsChangedSortKeys`; `sim.TestGeneratedQueues`, which fails under the mutation
`claim-order`.
