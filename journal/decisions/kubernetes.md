# Compute nodes are single pods from a PodTemplate

Subject: Operations

## Problem

The controller drains the nodes that are cheapest to drain, and exactly those must be removed.

## Options

| Option | Drawback |
|---|---|
| Deployment with `pod-deletion-cost` | The annotation is a hint. A drained node that exits is restarted. |
| StatefulSet | It removes only the highest ordinals, and reuses names |
| Custom resource and operator | Cluster-wide permissions, and a second control loop beside ours |
| One pod per node, created by the controller | Nothing replaces a pod while no controller runs; but then nothing could give it partitions either |

## Decision

The last, from a PodTemplate object, so that images, resources and placement stay in the operator's manifests. It takes four
API requests, so the client is `net/http` and not client-go.

- `Stop` deletes a collection selected by label and name. That is idempotent, and cannot delete a pod of something else.
- The controller lists instances five times a second. Lists are cached for 1 s and ask only for metadata. A stale list
  that lacked a new pod would count as a failed start, so `Start` and `Stop` invalidate it.

None of the other options was built, and nothing was measured at scale.
