# pg_try_advisory_lock failed on its own lost grant

Found by an independent tester (a model).

**Symptom.** When a node was lost between the grant's commit and its reply, the rerun returned false for a key that nobody else
used.

**Cause.** Tokens were random, so the rerun took the grant for another session's.

**Fix.** A token is a hash of a random session ID and the key, plus a generation that advances with each change of the locks and
each lost call. A session replaces its own grants of earlier generations.

**Rejected.** One token for a session, or for a request and its reruns: a late release by the abandoned run could delete the grant
that the rerun relies on.

**Cost.** Two fields in each request. The stored form is unchanged.

**Test.** `TestTryLockSucceedsAfterItsReplyIsLost` in `internal/proxy`.
