# A cursor lost its rows after ROLLBACK TO a later savepoint

Found by an independent tester (a model).

**Symptom.** A large cursor ended early and without an error, after another statement was cancelled, or failed before a `COMMIT`
in the same request.

**Cause.** The next statement first buffers the cursor's rows. Its cancellation ended the cursor's query, and a request with
`COMMIT` dropped the rows before the commit was certain. The portal stayed fetchable.

**Fix.** A cancellation or timeout never ends a suspended query without side effects: the node answers the pending continuation,
and the proxy stops waiting. Rows are dropped only if no savepoint can keep the portal. A portal that may lack rows is closed, and
a fetch from it gets `55000`.

**Rejected.** Only recording the error in the portal: PostgreSQL keeps the cursor.

**Cost.** A request with statements and `COMMIT` buffers the rows of a cursor that precedes a savepoint.

**Test.** `TestInterruptedStatementLeavesEarlierCursor` in `internal/proxy`. `TestTranscripts` in `internal/proxy`, with
PostgreSQL's answers in `testdata/portals.txt`.
