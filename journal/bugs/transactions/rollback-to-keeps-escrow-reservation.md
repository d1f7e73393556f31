# ROLLBACK TO kept the reservation of a counter update

Found by an independent tester (a model). After the sale of the last seat was rolled back to a savepoint, the next buyer waited for the
end of that transaction, and `SKIP LOCKED` omitted the row. `FOR SHARE` after an earlier `FOR KEY SHARE` also survived its rollback.

**Cause.** Reservations had no savepoint, and the two shared modes had one between them.

**Fix.** Each has its own. A rollback restores the earlier reservations, and keeps the later guards outside the row's totals, where they
block nobody. A write that can make such a guard false marks it, and its transaction then fails validation.

**Rejected.** Dropping the guard breaks serializability, because the client has seen the row count. Validating the column like a read
would fail every such transaction on a busy counter.

**Cost.** `40001` if the undone update would no longer have the same result. A lock remembers the reservations at its last 8 savepoints.

**Test.** `sim.TestRollbackToSavepointReleasesReservationAndValidatesItsCondition`, `sim.TestRollbackToSavepointWeakensShareLockToKeyShare`.
