# `spate init` redirected a running cluster

Found by an independent tester (a model). After `init` with a second prefix in the same data directory, the first cluster's killed node was never replaced.

**Cause.** `init` overwrote `store.json`, which every new process reads, so the replacements joined the second cluster.

**Fix.** `init`, with or without `--adopt`, refuses a directory that records another URL, as `dev` does. Endpoints can still change.

**Rejected.** Passing the resolved location to new compute nodes would leave a restarted proxy in the wrong cluster.

**Cost.** Reusing a directory for another prefix needs `store.json` deleted.

**Test.** `TestInitRefusesTheDirectoryOfAnotherCluster`.
