# The commit counters fell after a takeover

A known limit, reproduced by an independent tester (a model). The totals existed only in the active controller's memory, so its successor summed just the running processes.

The reply to a standby's heartbeat carries the totals and each process's last report, about 50 bytes per node. Storing them in the cluster state was rejected, because
an idle cluster would write. They still restart if every controller stops.

Test: `TestUsageOfEndedNodesSurvivesTakeover`.
