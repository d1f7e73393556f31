# spate dev never finished an upgrade that took over 2 minutes

Found by an independent tester (a model). On a directory of e172df4 with a large expression index, each start exited after 120 s with
`the cluster did not become ready`. The earlier build no longer opened the directory.

**Cause.** The readiness query waits for the rebuild of the indexes, and ran under the start timeout. The rebuild is a transaction, so each start repeated it.

**Fix.** The time in that query does not count toward the timeout. After 5 s, `spate dev` logs that it waits.
A query that fails sooner does count: an independent tester (a model) showed that repeated failures would otherwise postpone the timeout for over an hour.

**Cost.** If that query hangs for another reason, `spate dev` waits until it is interrupted.

**Test.** `dev.TestStartTimeoutExcludesFirstQuery`, `dev.TestStartTimeoutIncludesShortFailedQueries`.
