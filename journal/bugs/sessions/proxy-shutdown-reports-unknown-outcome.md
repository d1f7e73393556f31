# A stopping proxy gave 40003 to reads and lock requests

Found by an independent tester (a model), whose history had six such errors, each 2 s after a SIGTERM.

**Cause.** After 2 s the proxy closed its links. Every running request that could commit, which includes any call of a volatile function, then
needed a lookup of its outcome, and the stopped proxy could make none.

**Fix.** The proxy first cancels those requests, and ends each connection with `57P01` once its node has confirmed the failure.

**Rejected.** Reporting `57P01` without asking the node: a client could take it for a rollback. So a request that may have committed still
gets `40003` if its node does not answer.

**Cost.** A proxy with such a node stops up to 0.75 s later.

**Test.** `TestShutdownCancelsOverdueRequests` and `TestShutdownReportsUnknownOutcomeOnlyForPossibleCommit` in `internal/proxy`.
