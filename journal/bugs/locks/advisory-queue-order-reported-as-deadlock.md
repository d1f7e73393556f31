# A cycle through the order of an advisory lock's queue aborts a transaction

Found by an independent tester (a model). Open. A holds a lock in shared mode, and B requests it exclusively. C holds a row and queues behind B for the shared
lock. When A requests the row, one of them gets 40001. PostgreSQL moves C ahead of B, and all commit.

**Cause**, from reading the code. Deadlock probes treat the wait behind a queued request like the wait for a holder.

**Test.** `proxy.TestKnownBugOrderOfAdvisoryQueueIsReportedAsDeadlock`.

**Rejected,** unbuilt. Letting the victim pass the queue instead of aborting helps only if the victim is C. A probe does not record its path, so it cannot name C to another victim. Letting every waiter that blocks
somebody pass would starve the exclusive request.
