# An adoption stopped a running cluster that had other credentials

A developer (a model) had noted it as a gap of [the test for running processes](copy-reaches-original-cluster.md). The cluster's controllers stopped, and its nodes were sealed.

**Cause.** The test connected to the recorded processes, which needs their credentials.

**Fix.** The command also writes the challenge that a branch's deletion uses. An active controller answers it through storage.

**Cost.** An adoption at the recorded location takes 4 s longer.

**Open.** Nodes that run with other credentials and without a controller are still not seen. They are sealed, which loses no commit. Nothing was tried: an idle node writes nothing, and a failed handshake at its address
could also be an unrelated server (`TestKnownBugAdoptionMissesNodeWithOtherCredentials`).

**Test.** `TestRunningClusterWithOtherCredentialsIsNotAdopted`.
