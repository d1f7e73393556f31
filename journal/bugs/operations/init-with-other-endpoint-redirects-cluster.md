# `spate init` redirected a running cluster to other servers

Found by an independent tester (a model), in [the fix for another URL](init-redirects-running-cluster.md). After `init` with the same URL
and the endpoints of a second store, the first cluster's killed node was never replaced.

**Cause.** The check compared only URLs, and every built-in store is `s3://spate`.

**Fix.** Endpoints other than the recorded ones must already hold a cluster with the directory's credentials. If the recorded ones answer within 2 s,
the cluster IDs must be equal. An unadopted copy has the same ID, so an object written through the new endpoints must also appear at the recorded ones. `--adopt` refuses other endpoints.

**Rejected.** Refusing every change of endpoints: storage machines are replaced.

**Cost.** A new cluster on new servers needs another directory, or `store.json` deleted.

**Second fix.** While the recorded endpoints did not answer, a copy still passed, and `spate dev` never compared the lists. A copy has the same bytes as a store
that has moved, so both commands now refuse that case unless `--store-moved` is given. Changing every address at once needs that flag.

**Test.** `TestInitAcceptsOtherEndpointsOnlyForTheSameCluster`.
