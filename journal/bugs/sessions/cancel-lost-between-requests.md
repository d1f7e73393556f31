# A cancelled or terminated session went on committing

Found by an independent tester (a model).

**Symptom.** A signal during one commit of a long query string stopped none of its remaining transactions.

**Cause.** Each request cleared the cancellation, and nothing checked for termination between statements.

**Fix.** A cancellation stays pending until an error is reported, or until the client sends a message after everything else has
run. It and a termination are checked before each statement and request.

**Cost.** None.

**Test.** `TestSignalDuringCommitStopsQueryString` in `internal/proxy`.
