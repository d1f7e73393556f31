# Giving up a claimed entry released the protection of an earlier read

Found by an independent tester (a model). A retry with very many reads looked a seat up, and then passed it in a claim. A concurrent deletion of the seat was no conflict.

**Cause.** With summarized reads, a lock is the only protection of a read. The claim raised the origin of that lock, and `Unlock` released every claimed lock whole.

**Fix.** A claimed lock that had any other request leaves a validated read, at `Unlock` and when a read-only commit replaces its locks.

**Cost.** None.

**Test.** `sim.TestUnlockOfClaimKeepsEarlierReadProtected`.
