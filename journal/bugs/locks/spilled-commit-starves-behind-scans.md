# Overlapping locking scans starved a large commit

**Found by** an independent tester (a model), in seed 77301005 of `TestGeneratedSQL` (no faults), and then on real processes.

**Symptom.** In the seed, the oldest transaction waited two minutes in its commit, while younger retries lost 4,655 deadlocks. On one real node, an `UPDATE` of 60,000 rows beside
eight readers with `spate.locking_reads` reached its timeout of 15 s. It took 0.5 s without the setting.

**Cause.** A commit waits for the range locks on its keys, and queues so that younger ones wait in turn. Only keys in the lock table can queue.
For spilled keys, a new reader took its lock before the last one had ended.

**Fix.** For its spilled keys, a commit overrides the implicit locks of younger transactions, as a remote prepare does. The `UPDATE` takes 0.9 s, and the seed passes.
`TestLargeCommitFinishesBesideOverlappingLockingScans` fails without it.

**Cost.** Those readers are validated instead, so one that writes gets `40001`. A queue for spilled keys would avoid that, but adds a kind of wait to deadlock
detection and to the rules for idle holders. Range locks that a client has requested still delay the commit.
