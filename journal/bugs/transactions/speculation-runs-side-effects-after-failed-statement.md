# A signal was sent although an earlier statement had failed

Found by an independent tester (a model).

**Symptom.** `pg_terminate_backend` ended a session after an `INSERT` of its query string had met a duplicate key on another node.

**Cause.** The insert was speculated to succeed, and the signal was sent at once. `spate_split` did the same.

**Fix.** Both confirm the transaction first.

**Cost.** One confirmation for each such call.

**Test.** `TestStatementAfterFailedSpeculationHasNoEffect` in `internal/proxy`.
