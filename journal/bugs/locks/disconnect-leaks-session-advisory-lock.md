# A disconnect during a large result leaked an advisory lock

Found by an independent tester (a model). A request returned a large result and then took a session-level lock. Its client left before the last chunk, and the lock stayed
until the node or the proxy restarted.

**Cause.** The node ran on while the proxy wrote. After the rollback it kept the locks of its last reply, although that reply had no call to answer, so the proxy never
learned of them.

**Fix.** The node releases the new locks of a reply that has no call.

**Cost.** None.

**Test.** `e2e.TestSlowReaderNeitherBlocksNorLeaksAdvisoryLocks`.
