# A backup was accepted at the URL of another cluster

Found by an independent tester (a model). Deleting the backup's prefix, as the guide says, would have destroyed that cluster.

**Cause.** The check covered the prefixes above the URL and the clusters that flags name, but not the URL itself or the prefixes below it.

**Fix.** The first snapshot lists the destination, and fails if any name is that of a cluster state. An existing backup there continues.

**Cost.** One listing per backup.

**Test.** `sim.TestFirstBackupRefusesADestinationWithACluster`.
