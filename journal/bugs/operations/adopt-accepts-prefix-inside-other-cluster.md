# An adoption created a cluster among another cluster's objects

Found by an independent tester (a model). The copy lay under a branch's prefix, and `spate branch delete` removed it while it ran.

**Cause.** Only the creation of a cluster tested the enclosing prefixes.

**Fix.** An adoption at a new location does too. One at the recorded location, as after the loss of credentials, is not refused.

**Cost.** One request per segment of the prefix.

**Test.** `TestBackupRefusesPrefixOfClusterOnlyOnItsServers`.
