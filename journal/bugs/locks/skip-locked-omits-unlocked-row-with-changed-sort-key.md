# SKIP LOCKED omitted an unlocked row whose sort key had changed

Found by an independent tester (a model). A cursor returned two of three free seats, kept a lock on the third, and committed.

**Cause.** The [fix for wrong join partners](skip-locked-returns-row-with-wrong-join-partner.md) omitted each row whose sort or join columns had changed before its lock,
on the ground that somebody had held it during the statement. But the row still matched, nobody held it any more, and its key was already excluded from validation.

**Fix.** Such a row is omitted only if it now fails a condition that reads no other relation. Conditions with `clock_timestamp()` or `random()` are evaluated again for
that. Otherwise it is a conflict, and the server runs the statement again.

**Rejected.** A conflict for every changed row, which would fail each worker whose candidate another has just claimed.

**Cost.** A cursor that has returned rows gets 40001, as in PostgreSQL at SERIALIZABLE. Eight workers that each move their row to the end of the order finished 80 claims
without an error.

**Test.** `sim.TestSkipLockedFollowsChangedSortKeys`, `sim.TestSkipLockedCursorWithChangedCandidate`, `sim.TestRoundRobinWorkersGetNoConflict`.
