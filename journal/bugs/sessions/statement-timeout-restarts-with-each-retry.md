# statement_timeout started again with each retry

Found by an independent tester (a model).

**Symptom.** A statement of 4 s with a timeout of 5 s committed after 12 s.

**Cause.** Each attempt started a new timer.

**Fix.** One timer runs on the node from the arrival of a request until its last reply. Each moment counts toward one statement,
over all attempts; the confirmation and an implicit commit belong to the last one. It has no effect once a commit record is
submitted.

**Cost.** None.

**Test.** `TestTimeoutCoversAllAttempts` in `internal/proxy`.
