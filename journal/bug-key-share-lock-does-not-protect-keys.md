# FOR KEY SHARE did not protect the keys

Found by an independent tester (a model). It blocked neither `FOR UPDATE` nor a change of a unique column.

**Cause.** It locked the selected columns, and the lock table could not tell `FOR UPDATE` from the lock of an ordinary
update.

**Fix.** It locks the columns of the unique keys in a mode that conflicts only with writes of them and with `FOR UPDATE`.

**Rejected.** An ordinary shared lock on the key columns blocks every update.

**Cost.** One field of the operation message. A statement that also selects other columns still blocks every update, unlike
in PostgreSQL: it has read them, so the alternative is `40001`.

**Test.** `sim.TestKeyShareLockBlocksOnlyChangesOfKeys`, in both orders.
