# A large DELETE from a referenced table took seven times the node's memory

Found by an independent tester (a model).

**Symptom.** Deleting 2,000,000 rows that three tables could reference took a 128 MiB node to 983 MiB.

**Cause.** Each row queued one entry per foreign key until the end of the statement, and nothing counted them.

**Fix.** A plain `DELETE` runs its actions and checks whenever they take an eighth of the node's memory. Its own reads keep their
savepoint, and do not see them. That needs an order which cannot matter: no trigger or volatile routine, no foreign key back to
the table, and no changed table that is reached twice except by cascades.

Any other statement at first got `54000`. It now writes its checks, actions and `AFTER` trigger calls to a temporary file, in segments of
consecutive rows, and runs them at its end in the same order. Events that an action queues join the end of that file. Deferred checks use a file of
their own. The fixed limit of 32 MiB of trigger rows is gone. Actions and checks release their savepoints, as routines do: each had counted as a
small statement, whose writes cannot leave the transaction's memory.

**Second fix.** Writes of nested statements move to files only at a write of the enclosing one, and none need follow an `AFTER` trigger. They then reached
the transaction's limit. After each megabyte, the statement now sends an empty write between two triggers to every participant with locks. That costs a round trip,
and needs no new kind of message (`TestWritesOfAfterTriggersGoToFiles`). Three nodes with 128 MiB now take 120 MB from the triggers of one statement.

**Rejected.** The limit alone refused ordinary purges. Rounds for every statement would let actions see, and change, a
half-applied one.

**Cost.** A child table without an index on its foreign key is scanned once per round or segment. A compute node now uses local disk.
On a node of 128 MiB, deleting 600,000 rows with two such keys took 82 s.

**Test.** `TestLargeDeleteEnforcesForeignKeysInRounds`, `TestLargeCascadeEnforcesForeignKeysInRounds`,
`TestLargeDeleteFromSelfReferencingTableHasOneRound` and `TestReferentialActionsCountAsStatementMemory` in `sql`.
`TestLargeDeleteSpillsPendingWork` and `TestSpilledEventsKeepTheirOrderAndValues` cover the file, and
`TestCascadeBetweenTriggersExceedsTransactionMemory` the savepoints.
