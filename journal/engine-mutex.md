# One mutex per node, and reads that never block under it

## Problem

Locks, memtables, the clock and the log buffer must change together at a commit, and a cold read takes 20 ms.

## Options

1. A mutex per partition. It scales to many cores, but a commit takes several in order, a split or merge must divide
   the lock table, and deadlock detection crosses them.
2. One mutex for the node, with a lock table keyed by row. A read that lacks a block returns at once; the caller fetches
   outside the mutex and starts its step again.

## Decision

Option 2; option 1 was not built. Capacity comes from more nodes of one or two cores, SQL runs outside the mutex, and every
step is atomic, which is what made the models in `spec/` small. A local split or merge needs no drain, because locks do not
belong to partitions. In a profile of one-core nodes, the code under the mutex is about a third of the CPU time, so a node
cannot use more than about three cores.
