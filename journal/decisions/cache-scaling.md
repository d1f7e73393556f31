# Caches as an input to scaling and health

Subject: Partitions and files

## Problem

With caches smaller than the indexes and filters of the sorted files, a scaled model completed 1,475 of 9,000 requests/s. The autoscaler
knew only CPU time, so it could also remove nodes until that happened, and health was `ok`.

## Decision

| Signal | Use | Reason |
|---|---|---|
| Size of all tails, from the file references | They may take a third of the caches. Above two thirds, health is degraded. | It is known before a scale-in, when 50 nodes have no misses yet |
| GETs of tails, filters and narrow rows while the cache is full | Above 1 per request and 500/s per node, health is degraded, and after a minute the cluster grows by half | Wide rows, long scans and cold starts miss with any node count |

At 0.8 misses per request, compute and storage together took 565 µs in place of 326 ([method](cache-eviction.md)). At $0.40 per million,
500 GETs/s cost $0.72 an hour. Uniform reads of a huge table miss with any node count too, so a step that does not lower the misses is undone
and not repeated for an hour.

A floor from the size of the narrow rows was rejected: old rows are mostly cold, and would keep nodes running for nothing. So a scale-in
can still lead to misses, which take about a minute and a half to add nodes. The rules are tested with scripted load, and the path
from misses to the controller's status in the simulator; no real cluster has scaled by them yet.
