# A syntax error in a failed transaction gives 25P02

Suspected by an independent tester (a model), and reproduced in the simulator. In a failed transaction, a statement with a syntax error gets `25P02`.
PostgreSQL 18 reports the syntax error, `42601`. Neither runs the statement. The bug is open, and no fix was attempted.

**Cause.** The error for the transaction's state takes precedence over that of the parser.

**Test.** `sim.TestKnownBugFailedTransactionReportsNoSyntaxError` passes while the bug shows.
