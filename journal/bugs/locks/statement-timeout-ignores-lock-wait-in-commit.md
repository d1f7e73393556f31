# statement_timeout did not end a lock wait in a commit

Found by an independent tester (a model).

**Symptom.** A large `INSERT` waited in its commit for as long as an idle transaction kept a lock.

**Cause.** The timer existed only while a step ran.

**Fix.** One timer runs on the node from the arrival of a request until its last reply. Each moment counts toward one statement,
over all attempts; the confirmation and an implicit commit belong to the last one. It has no effect once a commit record is
submitted.

**Cost.** The wait for storage counts for a statement that commits no write, so a timeout below one storage round can fail it.

**Test.** `TestTimeoutEndsLockWaitOfCommit`, `TestTimeoutNeverFailsTransactionThatCommits` in `internal/proxy`.
