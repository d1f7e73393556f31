# FOR KEY SHARE did not protect the keys

Found by an independent tester (a model). It blocked neither `FOR UPDATE` nor a change of a unique column.

**Cause.** It locked the selected columns, and the lock table could not tell `FOR UPDATE` from the lock of an ordinary
update.

**Fix.** It locks the columns of the unique keys in a mode that conflicts only with writes of them and with `FOR UPDATE`.
Other selected columns are validated like those of a plain `SELECT`. The same rule holds against spilled writes, and with
`SKIP LOCKED`.

**Rejected.** An ordinary shared lock on the key columns blocks every update.

**Cost.** Two fields of the operation message. A writer gets `40001` if a column that it has selected changes; from its third
attempt it locks those columns too.

**Test.** `sim.TestKeyShareLockBlocksOnlyChangesOfKeys`, `sim.TestKeyShareLockValidatesSelectedColumns`,
`sim.TestKeyShareLockWaitsOnlyForSpilledChangesOfKeys`.
