# A backup failed while a transaction stayed undecided

Found by an independent tester (a model). After every process was killed under load, `spate backup` failed after 30 s with `a transaction in the log of node 1
stayed undecided`. While the cluster's bucket was over its quota, a snapshot waited until that ended. The manual had said that no node's failure affects a backup.

**Cause.** If only some participants have logged a prepare, the others may still do so until a controller seals their logs. The cut only reads, so it waits. That is the presumed cause for the full bucket too.

**Fix.** After 3 s the latest cut reads the logs again, with every prepare and its dependencies, until a round finds nothing new. It then decides each transaction as a recovery of all nodes would: it commits
if every participant has prepared it and its dependencies commit. A slot with one copy counts, as in a seal. `spec/cut.pml` models that. A branch of the present gets the same.

A cut of an earlier instant still waits and fails, because an omitted transaction could yet commit below that instant. The archive also lacks the votes.

**Rejected.** Omitting every transaction without an outcome loses acknowledged ones, since outcomes are logged lazily (`OUTCOMES_ONLY`). Sealing the logs would fence a running cluster.

**Tests.** `TestBackupOfKilledClusterEqualsItsRecovery` compares the backup with a real recovery of the same objects, and passed 300 seeds. With this path forced for every backup and branch of the present,
210 seeds of `TestRandomFaults` passed. A full bucket and real processes were not tried again.
