# Growth to 300 nodes and back, on one machine

Subject: Benchmarks and spikes

The only recent run of 300 nodes on separate machines is unchecked and has no scale-in. `scripts/run-growth` runs both directions on one machine, with a pinned node count, so it does not exercise the autoscaler.
All processes share the CPUs at equal priority, the store included.

| Nodes | Requests/s | CPUs | Result |
|---|---|---|---|
| 300 | 3,000 | 32, at a load average of 65 from other work | **No goodput from 3 s after the growth began until the end, 230 s later.** The load average reached 1,100. Not checked |
| 60 | 1,000 | The same | All requests completed, worst window 123 ms, check passed |
| 300 | 1,000 | 12 of them, at a load average of 48 | **No goodput from 3 s after the growth began** until the script gave up, 25 s later. Not checked |
| 300 | 1,000 | 24, otherwise almost idle | All requests completed, and the check passed ([figures](../../docs/reference/full-scale.md#300-nodes)) |

In the passing run, a node took 1.6% of a core, the store 0.7 cores and the controllers 0.4. In the third run, the nodes took 6.5 cores and the three storage processes one,
the storage nodes lost contact with each other 44 times, and 7 nodes were sealed for missing heartbeats.

**Inferred, not shown:** 300 runnable processes left the store too little CPU time, as in the known issue of a starved store, and the retries of the nodes kept it so.
The first run's logs were deleted by the script of that time. Whether a cluster whose store has its own cores recovers from such a start was not tested.

The last run was of a working tree between `5c9f62a5` and `7777c6ba`, which had the latter's change and still the limit on long statements.

**Open.** `restart-controllers` of `scripts/run-on-machines` [can fail](../bugs/testing/controller-restart-precedes-close-of-sockets.md) with `address already in use`.
