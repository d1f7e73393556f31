# One hot object stalled every log

Subject: Object storage

## Problem

The first two full-scale spikes (44 storage machines of 3 cores) lost all goodput for 6 s at a time from 130,000 requests/s, and for good from 250,000 to 330,000/s.
The controller saw nearly every node as unhealthy, and sealed none. Samples of each machine showed the order of events:

1. A show became hot and was split over 40 to 60 nodes. Its seats were in three files of 26 MB, so two storage machines sent 150 to 260 MB/s and saturated.
2. Every log spreads its slots over all shards and is durable only in order, so one slow machine stalled every node.
3. Each client marked that endpoint as down after 120 ms, cancelled its requests, which closes their connections, and sent its keys to the next endpoint.
   That one saturated in turn. The busiest machines moved up the list by two or three a second, each at five times its usual packet rate.
4. When the backlog drained, the autoscaler took the burst for a ramp, and started 172 nodes at once. More clients made step 3 worse.

Rehearsals with 8 storage machines of 4 cores and 48 nodes had shown none of this.

## Changes

| Change | Where |
|---|---|
| The silence before an endpoint is left grows with the number of endpoints, to 400 ms, and doubles after a false alarm | `objstore/endpoints.go` |
| The keys of an endpoint that is down go to all others | The same |
| A bulk file holds at most 65,536 keys, so a hot range of narrow rows is on many machines | `partition/writer.go` |
| A slope is bounded by 1.25 times that of the same ramp 6 to 20 s earlier | `controller/policy/trend.go` |

The first change alone was run once. The first stall came at 230,000/s instead of 130,000/s, and the cascade was the same. The other three were applied together,
because a full-scale run takes ten minutes; [full-scale.md](../../docs/reference/full-scale.md) has the result.

## Wrong guess

We first suspected the object that holds the cluster state, which every joining node reads. It was on another machine, which kept up.

## Not done

- Files that compaction writes are still up to 32 MiB, whatever their keys.
- Reads of immutable files could use all three replicas.
- Nothing bounds a node's concurrent reads of one endpoint.
