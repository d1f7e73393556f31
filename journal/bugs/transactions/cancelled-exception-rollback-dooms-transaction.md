# A timeout during the rollback of an EXCEPTION block doomed the transaction

**Found by** `TestGeneratedSQL`, in one of about 6,000 seeds: a single client got 40001 in every attempt.

**Cause.** `statement_timeout` interrupted the rollback of an `EXCEPTION` block on another node. Any error of a rollback failed the whole transaction, so the client's `ROLLBACK TO` an earlier savepoint could not save it.

**Fix.** A cancelled rollback now only requires one to the same or an earlier savepoint, like cancelled buffered writes (`TestCancelledRollbackIsCompletedByRollbackToEarlierSavepoint`). The seed passes.
