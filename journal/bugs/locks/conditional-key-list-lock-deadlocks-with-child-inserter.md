# A conditional FOR UPDATE of a list of keys deadlocked with an inserter

Found by an independent tester (a model); a regression of [an earlier fix](delete-of-no-row-conflicts-with-child-inserts.md), which no release had. `WHERE id IN (1, 2) AND sold < capacity FOR UPDATE` waited for
the inserter of a child, which then updated that parent. One of them got 40001.

**Cause.** The statement kept the lock of `FOR NO KEY UPDATE`, under which it had tested the row, while it waited for the stronger one. Only a single key gave it up.

**Fix.** The first lock becomes implicit for a list too, and the stronger locks are taken before any sort, in the order of the keys.

**Cost.** One request for each accepted row.

**Test.** `sim.TestInserterUpdatesItsParentWhileConditionalLockWaitsForIt`.
