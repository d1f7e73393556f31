# Large statements on one row waited for each other's memory

Found by an independent tester (a model). Thirty large transactions that share a row took 95 s, against 31 s without it. e172df4 has it too.

**Cause.** A statement keeps its memory reservation while it waits for a lock. The pool admits the oldest transaction first, which
[ended a hang](lock-holder-waits-for-plan-memory.md), but the holder waited a second for each older one, and needed free memory.

**Fix.** Once the pool has stalled for 50 ms, the oldest waiting transaction that has written or locked passes the others. After 1 s it needs
no free memory, unless two older holders have passed that way and still run.

**Rejected.** Admitting every holder without free memory: transactions that hold some other lock would fill the heap.

**Cost.** A stalled pool is overdrawn by a few more statements.

**Test.** `TestOlderTransactionGetsStatementMemoryFirst` in `sql/query`, `TestStalledLockHoldersAreBounded` in `base/quota`.
