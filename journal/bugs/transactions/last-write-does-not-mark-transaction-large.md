# A move aborts a transaction whose last write made it large

Found by an independent tester (a model). After the insert of one 3 MB row, its partition moved and `COMMIT` got 40001.

## Cause

`Txn.Write` compared the written bytes with the threshold before it added those of its batch, and `Txn.Add` counted none.

## Fix

Both count first and then tell the participants.

`TestMoveDoesNotAbortTransactionThatItsLastWriteMadeLarge` shows it.
