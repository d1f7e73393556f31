# Scheduled nodes were late after a controller change

Found by an independent tester (a model). With starts of 40 s, the nodes of `spate scale --min --from` served 15 s after the period had begun.

**Cause.** The measured start time was only in the active controller's memory. Each term assumed 10 s again.

**Fix.** The cluster state records a measurement above the assumed time, and the next controller assumes that.

**Cost.** A field in the cluster state, and up to one update per second while slow nodes start.

**Test.** `controller.TestScheduledNodesAreReadyInTimeAfterTakeover`.

**Open.** The tester's script stops the controller 1 s after the first node serves. It passed when this was fixed, and later failed in two runs of two on a busy machine, with the original symptom and an unchanged scaler.
By reading, the start is measured at the next listing of instances and stored by a later periodic update, so a controller that ends before both loses it. That was not traced, and no fix was tried.
