# A waiter past its lock timeout spun on an undone reservation

**Found by** `TestGeneratedSQL`, in one of about 4,000 seeds. Virtual time stopped, and the run used all memory.

**Cause.** After its `lock_timeout`, a waiter releases the implicit locks of its blockers, which wakes it. A lock that only kept an undone reservation still counted as implicit
after that release, so the waiter repeated it without a pause. In real time that takes a core and the node's central mutex until the unrequested lock ends or times out.

**Fix.** Only a mode that the release removes counts as implicit (`TestOwnerWithUndoneReservationHasNoImplicitLocksAfterTheirRelease`). The seed passes.
