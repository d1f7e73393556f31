# An insert that must wait for its parent's holder can abort that holder

Found by a developer (a model), as the remainder of [the missing lock of a check](foreign-key-check-takes-no-row-lock.md). A transaction locks a parent `FOR UPDATE`, counts its children, and gets 40001 for a child
that was not committed. In PostgreSQL one of the two waits for the other, and both commit.

**Cause.** A single request [may buffer the lock of its check](../../decisions/foreign-key-locks.md) until its prepare. It prepares on the children's node and at the parent's owner in parallel. Until the owner's refusal arrives,
the child is a prepared write, which fails the validation of the holder's read.

**Open.** No fix was attempted. Locking the parent before the prepare would add a round trip to every such insert. The interval is normally one round trip; the test extends it by pausing the parent's owner.

**Test.** `sim.TestKnownBugRefusedInsertAbortsHolderOfParent`.
