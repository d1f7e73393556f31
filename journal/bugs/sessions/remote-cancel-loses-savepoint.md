# A timeout on another node lost the whole transaction

Found by an independent tester (a model). After `57014` under a savepoint, `ROLLBACK TO` gave `40001` for a lost connection.

**Cause.** The coordinator abandoned the call. Its operation could still run, so the participant could not be used again.

**Fix.** The coordinator sends a cancellation and awaits the reply for up to 250 ms. If the operation carried buffered
writes, only a rollback to a savepoint before them continues the transaction. A prepare is never cancelled.

**Cost.** One message type. A cancellation takes a round trip, or 250 ms if the node does not answer.

**Test.** `sim.TestSavepointSurvivesCancellationOnAnotherNode`.
