# A copy's proxy deletes the original's rows

A documented gap, reproduced by an independent tester (a model). The disks of a running cluster were copied to other servers. The copy's proxy
started while the original's controllers were paused, and a `DELETE` through it emptied the original's table.

## Cause

A starting process checked once, and only against the recorded controller, that both used one store. An unreachable controller counted as
verified. The copied state has the same cluster ID and names the original's nodes.

## Fix

The check belongs to the connection (`cluster.NewStoreNetwork`). Before a process uses an address that was recorded when it started, or an agent, it
writes a marker object, and the server must find it. A copy is older than every process that uses it, so its markers are never in the original.
Addresses recorded later were written to the process's own store by a controller that uses it. `--adopt` asks every recorded process in the same way,
so it also refuses while compute nodes run without a controller.

| Rejected | Why |
|---|---|
| Repeat the check until the controller answers | The copy's own controller passes, while its state still names the original's nodes |
| Wait for a controller | Transactions must continue without one |
| Check every connection | A proxy could not reach a newer node, even to ask for its storage health, while storage is down |
| Delete the marker | A server may first see it at any later time |

Cost: one object of one byte for each process start, which stays. A server reads once for each younger process that connects, so that first
connection takes one more storage round, and needs storage at both ends. Growing to 300 nodes makes at most 45,000 such reads.

`--adopt` finds a running cluster that has other credentials [through storage](adopt-misses-cluster-with-other-credentials.md).

`TestCopyCannotReachOriginalWhoseControllerIsDown` shows it.
