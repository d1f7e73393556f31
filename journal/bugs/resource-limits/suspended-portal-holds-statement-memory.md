# A volatile query with a fetch size kept its sort memory while its client was idle

Found by an independent tester (a model). It was a regression of [stopping at the row limit](../sessions/volatile-portal-runs-past-row-limit.md).

**Symptom.** Six open JDBC result sets of 100 rows, each from a sort of 20 MB with `gen_random_uuid()`, made all further sorts fail with `53200`.

**Cause.** Every volatile query was suspended on its node, although nobody can observe when a random value is computed.

**Fix.** A portal whose only volatile functions return random values runs like one without volatile functions: to its end, or until its rows fill a chunk.

**Second fix.** A portal with row locks, `nextval`, clock readings or volatile routines must stay suspended. Its sorted rows now go to a temporary file if they exceed 1 MiB, and it returns that part of its reservation.

**Open.** Such a portal keeps its hash tables and the rows of its windows until it is closed, so other sorts can get `53200`. Both are read in random order, which the file does not serve.
A separate pool for such cursors let those sorts run, but [exceeded the node's memory](cursor-pool-exceeds-node-memory-limit.md) and was removed.

**Rejected.** Running the portal to its end causes side effects for rows that are never fetched. Releasing only its reservation breaks the bound.

**Cost.** The expressions of a portal with random values keep the settings of its first Execute, like those of any buffered portal.

**Test.** `TestPortalWithRandomValuesReleasesStatementMemory`, `TestPortalWithSideEffectsReleasesMemoryOfItsSort` and `TestKnownBugPortalWithSideEffectsHoldsRowsOfWindow` in `internal/proxy`.
