# init --adopt accepted a running cluster of bd62fbc

Found by an independent tester (a model). The command succeeded, and new processes took over while the earlier ones ran. No loss or stale read was seen.

**Cause.** `AdoptCluster` dialed the recorded processes only if the state had an ID. A state of bd62fbc has none.

**Fix.** It also dials them for such a state, and refuses if one answers with the same credentials.

**Cost.** While the original runs bd62fbc, a copy can be adopted only with new credentials, as in the documented steps.

**Test.** `datadir.TestRunningClusterWithoutIdentityIsNotAdopted`.
