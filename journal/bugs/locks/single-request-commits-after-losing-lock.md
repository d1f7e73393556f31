# A transaction of one request committed after losing its lock

Found by an independent tester (a model). A function took an advisory lock and kept running while the node of the lock was
killed. Another session got the lock, and both committed.

**Cause.** A commit without writes proved its locks only if the client had received an earlier reply, and did not contact a
participant whose last result was confirmed.

**Fix.** Every commit without writes proves its locks. A transaction with an advisory lock also proves it before each reply,
so it learns of the loss at its next statement. A transaction that gives up its row locks to wait for a dependency starts the
proof at that moment, so "sold out" requests still hold nothing while they wait.

**Cost.** A commit without writes that holds locks waits for a freshness proof that starts at its end, and for a round trip
if they are remote. So does each statement under a transaction-level advisory lock.

**Test.** `sim.TestSingleRequestFailsAfterLosingLock`.
