# Locks outlived an acknowledged commit

Found by an independent tester (a model). After up to 0.6% of commits on two nodes, the same session found its own row locked
with `NOWAIT` or `SKIP LOCKED`.

**Cause.** The coordinator sent the outcome and replied at once, so the next request could overtake it. A rollback did the
same.

**Fix.** Commit and rollback wait until each participant with locks has applied the outcome, for at most 250 ms.

**Rejected.** Letting `SKIP LOCKED` and `NOWAIT` wait for prepared holders makes each claim of a seat wait for the committing
buyers, and `NOWAIT` for failed nodes.

**Cost.** One round trip and one reply per participant for a transaction with locks on another node. If that node does not
answer in time, its locks can still outlive the reply.

**Test.** `sim.TestLocksAreReleasedWhenTransactionHasEnded`.
