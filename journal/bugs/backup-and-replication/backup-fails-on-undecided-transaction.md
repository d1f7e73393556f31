# A backup fails while a transaction stays undecided

Open. Found by an independent tester (a model). After every process was killed under load, `spate backup` failed after 30 s with `a transaction in the log of node 1
stayed undecided`. While the cluster's bucket was over its quota, a snapshot waited until that ended. The manual had said that no node's failure affects a backup.

**Cause.** If only some participants have logged a prepare, the others may still do so until a controller seals their logs. The cut only reads, so it waits. That is the presumed cause for the full bucket too.

**A possible fix.** A transaction with a prepare that is missing after the command has started was not acknowledged before it. The cut of `Latest` could omit it
and every transaction that depends on it. That needs a change of the model first.

**Test.** `TestKnownBugBackupFailsWhileATransactionStaysUndecided`.
