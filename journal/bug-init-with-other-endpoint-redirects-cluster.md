# `spate init` redirected a running cluster to other servers

Found by an independent tester (a model), in [the fix for another URL](bug-init-redirects-running-cluster.md). After `init` with the same URL
and the endpoints of a second store, the first cluster's killed node was never replaced.

**Cause.** The check compared only URLs, and every built-in store is `s3://spate`.

**Fix.** Endpoints other than the recorded ones must already hold a cluster with the directory's credentials. If the recorded ones answer within 2 s,
the cluster IDs must be equal. `--adopt` refuses other endpoints.

**Rejected.** Refusing every change of endpoints: storage machines are replaced.

**Cost.** A new cluster on new servers needs another directory, or `store.json` deleted. An unadopted copy has the same ID and passes this check.

**Test.** `TestInitAcceptsOtherEndpointsOnlyForTheSameCluster`.
