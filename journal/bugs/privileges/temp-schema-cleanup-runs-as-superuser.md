# The cleanup of a temporary schema ran a role's code as the superuser

Found by an independent tester (a model).

**Symptom.** A role without grants disconnected, and its index function updated a protected table.

**Cause.** A session with user 0 was the superuser, and dropping a key's domain rewrote a table that was about to be dropped.

**Fix.** A session without a user has no privileges. A table that the same statement drops is truncated before its key is dropped.
The cleanup refuses to rewrite a permanent table whose index calls a routine.

**Cost.** None.

**Test.** `TestSessionWithoutRoleRunsNoStatement`, `TestTemporarySchemaCleanupCallsNoRoutine`.
