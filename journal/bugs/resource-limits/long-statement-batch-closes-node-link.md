# A batch of one long statement closed the link to a node

Found by an independent tester (a model).

**Symptom.** 9,000 executions of a prepared statement of 140 KiB exceeded the node's memory limit and aborted other sessions.

**Cause.** A text above 16 KiB was repeated in every step, and did not count toward the size of the batch. Nor did the arguments
of `EXECUTE`.

**Fix.** Later steps refer to the first one with that text. Texts and arguments count.

**Cost.** One field in a step.

**Test.** `TestLongStatementIsSentOncePerRequest` in `internal/proxy`.
