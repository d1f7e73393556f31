# The stall after scaling out and straight back

Subject: Moves

## Problem

On one 32-core machine, `spate scale 300` followed by `spate scale 4`, under a few hundred requests a second, gave worst windows of 0.9, 17 and 2.8 s. Once the controller
changed and healthy nodes were sealed.

## Cause

It was reproduced with 80 nodes on four cores of a shared machine, at 300 requests/s. Goodput fell to 0 in the second in which the controller sealed all 76 drained nodes. A seal is 48 PUTs,
so 296 nodes put 14,000 PUTs ahead of every commit. The controller's own updates wait there too; after 4 s it steps down, and its successor starts the seals again. That last step is inferred: the 300-node run was not repeated.

## Change

A drained node is sealed only while fewer than two nodes are being sealed or recovered. That retires about ten nodes a second. Failed nodes do not wait.

| Build | Worst one-second p99 while 76 nodes start | While they are sealed |
|---|---|---|
| Before | 0.4 s | 2.6 s |
| After, with other changes | 3.3, 2.2 s | About 0.1 s in both |
| The same, with a session for each process of `spate dev` | 1.6, 0.6, 3.0 s | Under 0.1 s in all |

No healthy node was sealed in those five runs. The start of 19 processes per core now stalls the load for longer than in the one earlier run, and that cause was not found.

## Also seen

- Two runs of a build whose balancer spread the ranges over all 80 nodes at once overloaded the stand-in for about 40 s. Its nodes lacked CPU time, lost each other and answered 503. The failure detector
  added to that in the first run ([failure-detection](failure-detection.md)).
- Wrong guess: Linux schedules each session as one group, and each compute node has its own, while storage, controllers and proxy share one. Giving each a session did not clearly help, and was not kept.

## 300 processes

    go test -tags faults ./internal/e2e -run ScaleOutAndIn -scale-nodes 300 -scale-start-delay 2s -scale-kill-count 30 -scale-in-at-once

One checked run on a shared 32-core machine, at 300 requests/s: all nodes served after 4 s and had their partitions after 7.3 s. Thirty nodes that were killed at once had lost their partitions after 1.4 s,
and four processes were left 32 s later. The worst 5 s p99 was 744 ms, no client got an error, and no healthy node was sealed.

A schema change needs a moment in which no node awaits recovery. Overlapping seals left none: it waited 1.3 s while 18 nodes retired in the simulator, and fails after 1.5 s. Seals now go in pairs with
a pause between them. That came after the run above, and slows the retirement to an estimated six nodes a second.
