# A statement after a lock missed the previous holder's commit

Found by an independent tester (a model). After `pg_advisory_xact_lock`, or `FOR UPDATE` on a row that its holder did not change, the next statement read the old snapshot.
A refund that such a lock guarded ran five times.

**Cause.** A lock advanced the snapshot only to the version of its own row.

**Fix.** The first statement after a lock request starts a new epoch, in which each participant takes a new observed timestamp. I10 then applies as if the transaction
had begun there. A participant without locks also proves again that it is unfenced, and the statement's catalog objects are validated against the latest catalog.
A fixed snapshot moves to a new clock round. Only `READ ONLY` with `DEFERRABLE`, or an explicit `REPEATABLE READ` or `SERIALIZABLE`, keeps its snapshot.

**Rejected.** Advancing the snapshot at each grant costs a validation round under every lock, and fails transactions that read nothing of the holder.

**Failed attempt.** Moving a fixed snapshot only at the next statement let commits after the grant abort a `READ ONLY` transaction. It now moves at the end of the locking request.

**Cost.** A transaction that only reads can get `40001` if rows that it read before and after the lock have both changed.

**Tests.** `internal/sim/lock_epoch_test.go`.
