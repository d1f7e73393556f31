# A raised 40003 ended the transaction block

Found by an independent tester (a model). In one query string a routine raised `statement_completion_unknown`, and `COMMIT` followed. The block ended, so later statements
committed by themselves.

**Cause.** The proxy took the SQLSTATE for the outcome of the commit. It did the same with a raised 40001 in a concurrent index build, and in its counters.

**Fix.** The reply says whether a routine has raised its error. The proxy draws no conclusion from the code of such an error.

**Cost.** One field of the protocol.

**Test.** `sim.TestRaisedOutcomeCodeKeepsTransactionBlock`.
