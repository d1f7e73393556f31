# `spate init` accepted endpoints of two stores

Found by an independent tester (a model). With two endpoints of the cluster's store and one of a running copy, 6 of 9 commands succeeded.

**Cause.** Each check sent its requests to any one endpoint of the list.

**Fix.** Before `spate init` or `spate dev` records a new list, it writes an object through the first endpoint and must find it through each other one (`CheckSingleStore`). That includes a new cluster and `--adopt`.

**Cost.** Every endpoint of a new list must answer within 30 s.

**Test.** `TestInitAcceptsOtherEndpointsOnlyForTheSameCluster`.
