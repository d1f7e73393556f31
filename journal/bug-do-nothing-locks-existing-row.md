# ON CONFLICT DO NOTHING locked the existing row

Found by an independent tester (a model). An open transaction whose insert had done nothing blocked updates of the existing row, and other
such inserts. In PostgreSQL it blocks nothing.

**Cause.** `DO NOTHING` shared the exclusive read of `DO UPDATE`.

**Fix.** The owner locks an absent key exclusively, and of a present one only its existence, as a foreign key does.

**Open.** A `DELETE` or a change of that key still waits. Validating the read instead would turn the wait into `40001` for the inserter. A large
transaction locks exclusively, because only those locks can spill to files.

**Cost.** A field of the operation. A transaction that goes on to read and update the row can get `40001`, as in PostgreSQL.

**Test.** `sim.TestDoNothingLocksOnlyExistenceOfConflictingRow`. `sim.TestKnownBugDoNothingBlocksDelete` passes while the open part shows.
