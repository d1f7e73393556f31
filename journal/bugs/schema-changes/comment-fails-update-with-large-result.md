# COMMENT and GRANT fail an update with a large result

Open. Found by an independent tester (a model). `COMMENT` or `GRANT` on a table commits during a transaction, whose `UPDATE ... RETURNING` of that table then returns 400 KB. It gets 40001, also in 0.5.0.
So can a running statement in autocommit, and `FETCH` from a cursor whose function updates the table. With a small result the update commits.

**Cause, from reading.** An annotation should fail only a statement that can restart. `Use.IsAffectedBy` exempts a statement once `IsStreaming` is set, but this one fails before that, and is not restarted. Why was not traced.

**Not attempted.** A fix changes when the catalog dependencies of every statement are validated, on which serializability depends, whereas this error only needs a retry.

**Test.** `sim.TestKnownBugCommentOrGrantFailsUpdateWithLargeResult`.
