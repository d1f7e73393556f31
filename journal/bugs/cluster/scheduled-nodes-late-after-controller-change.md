# Scheduled nodes were late after a controller change

Found by an independent tester (a model). With starts of 40 s, the nodes of `spate scale --min --from` served 15 s after the period had begun.

**Cause.** The measured start time was only in the active controller's memory. Each term assumed 10 s again.

**Fix.** The cluster state records a measurement above the assumed time, and the next controller assumes that.

**Cost.** A field in the cluster state, and up to one update per second while slow nodes start.

**Test.** `controller.TestScheduledNodesAreReadyInTimeAfterTakeover`.
