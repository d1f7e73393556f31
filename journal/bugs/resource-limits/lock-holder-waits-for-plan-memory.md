# A lock holder queued for plan memory behind the waiters for its lock

Found by an independent tester (a model), in [the fix for long statements](concurrent-long-statements-exceed-memory.md).

**Symptom.** With 40 upserts of 300 KB waiting for a row, a long statement of that row's holder took 37 s.

**Cause.** Statements hold the memory of their plans and expanded documents during lock waits. The pool admitted one more per second, in order.

**Fix.** The pools that are held during such waits admit one more every 50 ms while a third of the node's memory is free. A transaction that has
written or locked goes first, and after 1 s needs no free memory. Expanded documents have such a pool of their own. A long literal counts by its size,
not as syntax.

**Rejected.** Releasing the memory at a lock wait: it is still in use, and a coordinator does not see a wait on another node. Admitting
by the live heap alone took a burst of long statements to 560 MiB, so none is admitted while others wait to be compiled.

**Cost.** The pools bound a burst less tightly. A holder still waits 50 to 100 ms for each earlier waiter that holds locks too, or for each
waiter if its only locks are shared or advisory.

**The same mistake elsewhere.** Sorts and writes of many rows hold statement memory during lock waits too. Behind 40 inserts of 5,000 rows that waited
for its key, a transaction's own insert timed out after 60 s. That pool admits the oldest transaction first, and the insert takes 1 s. It still needs free
memory, or statements that wait for their clients could fill the heap; without any it gets 53200 after 30 s.

**Test.** `TestLockHolderPassesItsWaiters` in `base/quota`, `TestOlderTransactionGetsStatementMemoryFirst` in `sql/query`.
