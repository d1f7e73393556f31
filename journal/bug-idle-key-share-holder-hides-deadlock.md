# An idle holder of FOR KEY SHARE delays the detection of a deadlock

Suspected by an independent tester (a model), and reproduced in the simulator. Two transactions hold `FOR KEY SHARE` on a row that a third deletes. The
second holder then waits for a lock of the deleter. That deadlock is detected only after the first holder has ended. `FOR SHARE` did not show it. The bug is open.

**Cause.** `findBlockingReader` reports one reader at a time, so deadlock detection does not see the deletion's wait for the second.

**Not attempted.** Reporting all blocking readers. The deletion must wait for the first holder anyway, but the second holder keeps its locks meanwhile.

**Test.** `sim.TestKnownBugIdleKeyShareHolderDelaysDeadlockDetection` passes while the bug shows.
