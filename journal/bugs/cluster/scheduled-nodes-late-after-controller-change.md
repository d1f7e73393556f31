# Scheduled nodes were late after a controller change

Found by an independent tester (a model). With starts of 40 s, the nodes of `spate scale --min --from` served 15 s after the period had begun.

**Cause.** The measured start time was only in the active controller's memory. Each term assumed 10 s again.

**Fix.** The cluster state records a measurement above the assumed time, and the next controller assumes that.

**Cost.** A field in the cluster state, and up to one update per second while slow nodes start.

**Test.** `controller.TestScheduledNodesAreReadyInTimeAfterTakeover`.

**The first fix was incomplete.** The tester's script stops the controller 1 s after the first node serves, and later failed in two runs of two on a busy machine. The start was measured at the next listing of instances,
and stored by a periodic update up to 1 s later. Now the update that registers a node also raises the stored time, so no takeover can separate them.

**Wrong guess.** That killing the controller at the registration would show it. The first test passed without the fix, because the successor measured the start of the overdue node's substitute.
`controller.TestStartTimeSurvivesTakeoverAtRegistration` therefore leaves no capacity for one.
