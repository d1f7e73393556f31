# A node's own endpoints could mix a store and its copy

Found by an independent tester (a model), after [the same fix for `spate init`](init-accepts-one-endpoint-of-copy.md). A process whose `--store-endpoint`
named servers of both was not always refused, and wrote to both.

**Cause.** The check against the controller writes one object, which reaches one endpoint.

**Fix.** Unless the data directory records every endpoint, the client starts with those that hold the cluster state and find a new object written through the
first (`OpenClusterStore`). The others are tested in the background, each time with a new object, and added when they pass. A mismatch ends the process.
[The first ones must include a recorded endpoint, or be a majority](copy-made-during-outage-replaces-store.md).

**Rejected.** Requiring every endpoint to answer, as `spate init` does: no node could start while a storage node is down. Ignoring an endpoint that
fails the test later: the process may be the one that uses the copy.

**Cost.** Three more storage rounds at the start of such a process, and 0.5 s if an endpoint is silent.

**Test.** `TestClientNeverWritesToStoreAndCopy`.
