# The steps for copying a cluster failed on the same built-in store

Found by an independent tester (a model). `spate init --adopt` with a new data directory got HTTP 403, `InvalidAccessKeyId`.

**Cause.** The new directory gets a new `credentials/storage.json`, which the running storage nodes do not know.

**Fix.** [The steps](../../../docs/guides/operations.md#copying-a-cluster) now copy that file. No code changed.

**Test.** None is automated. The steps were run on separate processes, and the copy served the original's table.
