# A foreign-key check beyond 16,384 parents takes no lock

Found by a developer (a model), as the remainder of [the missing lock of a check](foreign-key-check-takes-no-row-lock.md). After a transaction has referenced 16,384 parents on a node, the deletion of a further one
does not wait for it, and its commit gets 40001. In PostgreSQL the deletion waits. No orphan is stored.

**Cause.** [These locks](../../decisions/foreign-key-locks.md) cannot spill, so their number is bounded, and further rows are left to validation.

**Open.** Spilling them was not attempted. Refusing the transaction instead would fail ordinary bulk loads.

**Test.** `sim.TestKnownBugCheckOfManyParentsLeavesSomeUnlocked`.
