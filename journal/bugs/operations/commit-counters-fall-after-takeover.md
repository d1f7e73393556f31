# The commit counters fell after a takeover

A known limit, reproduced by an independent tester (a model). The totals existed only in the active controller's memory, so its successor summed just the running processes.

**Fix.** The reply to a standby's heartbeat carries the totals and each process's last report, about 50 bytes per node. Storing them in the cluster state was rejected, because
an idle cluster would write.

That lost the counts of ended nodes if every controller stopped. So the active controller also stores the same snapshot as `cluster/usage` after each second with
commits, and a controller reads it when it starts. That costs up to one PUT a second. What a process has counted since is lost if it ends before a controller returns;
keeping that would put statistics into the log.

Tests: `TestUsageOfEndedNodesSurvivesTakeover`, `TestUsageOfEndedNodesSurvivesAllControllers`, and `TestKnownBugUsageOfNodeThatEndsWithoutControllerIsLost` for the rest.
