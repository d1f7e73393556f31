# Stored form of the cluster state

Subject: Architecture and protocols

## Problem

Every change of ownership is one compare-and-swap on one object, and a hot split waits for it. The whole
state is 2.9 MB at 100,000 ranges, and every process needs each version within milliseconds.

## Options

| Option | Result |
|---|---|
| The whole state in the swapped object | Not built. Each update would write 2.9 MB. |
| One numbered object per version | Not built. Deleting old versions reopens their names to a paused controller, and a reader must search for the end. |
| Recent deltas in the swapped object, and a snapshot written in the background | Chosen. At 100,000 ranges the object averages 20 KB and an update takes 1.4 ms of CPU (`go test ./internal/cluster -bench Commit`). |

A snapshot holds a version that is already durable, so any controller writes the same bytes under its name,
and a deposed one does no harm. Nodes long-poll the controller for deltas and read storage only when it is
silent, plus once in 10 s.

A delta is computed by comparing pointers between two versions. Transitions therefore edit a copy of the
state and cannot forget to record a change. The writer applies each delta before storing it, which rejects a
gap or overlap in the ranges.

## Election

A lease in the object would cost a write per period on an idle cluster. The standby instead follows the
active controller like any node, and swaps in a new term when it is silent. An idle cluster writes nothing.
On a loaded 32-core machine, takeover took 0.34 s after SIGKILL and 0.78 s after SIGSTOP (one run each).

A standby closes every connection, so no handler needs to check for leadership. Two controllers that reach
storage but not each other depose each other; the timeout doubles each time, up to 30 s.

## Removing a node

A removed node's end slot is gone from the state, so a later collector could not tell its data from its seals
without reading them. The log is therefore truncated to its end and deleted first, with the progress in
`collected_slot`, and the node is removed afterwards. Listing all slots (60 s of 300 nodes is millions of
names) happens only every 10 minutes, to find what a late PUT recreated.

## Wrong guess

Watchers first waited on the client's view. The controller's own periodic read could publish a version before
the writer had added its delta to the history, which would have left watchers waiting for their timeout.
They now wait on the writer.
