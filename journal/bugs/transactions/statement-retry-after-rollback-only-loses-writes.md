# A retried statement committed without the earlier writes of its transaction

Found by an independent tester (a model).

**Symptom.** With provisional reads, `INSERT ...; COMMIT` met a row that was being committed. It succeeded, and the transaction's
earlier insert was missing. With default settings, an error that followed from a speculated write gave `40001` on every attempt.

**Cause.** After a statement error the node called `SetRollbackOnly`, which lets `Confirm` discard all writes. If that `Confirm`
found a conflict, the node restarted only the statement, and then committed.

**Fix.** While a statement restart is possible, an ordinary `Confirm` comes first, and shows whether the error rests on a
speculation. The restart point is then invalidated together with `SetRollbackOnly`, and `RestartFrom` refuses such a transaction.

**Rejected.** Only refusing the restart leaves the second case. Omitting `SetRollbackOnly` would report errors that rest on
provisional reads.

**Cost.** A failed statement of an interactive transaction keeps its locks until its results are durable, as a successful one
does.

**Test.** `TestFailedStatementThatIsRetriedKeepsEarlierWrites`, `TestErrorOfSpeculationIsRetried` in `internal/proxy`.
