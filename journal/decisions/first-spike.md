# The first spikes to 100,000 requests/s

Subject: Benchmarks and spikes

## Runs

Separate machines: 3 storage nodes of 4 cores, 4 agents of 8 cores with up to 28 one-core nodes, 4 machines with a proxy and a
generator each. Round trips start at 2 ms and run through software tunnels that use the machines' own cores; speeds vary by up to
a factor of two. Figures are those of one of the four generators. Neither run was checked, and both began above 4 nodes, because
loading had grown the cluster.

| Run | Result |
|---|---|
| 1,532 connections per generator | From 80,000/s the generators' pools were exhausted, since mean latency passed 60 ms. Goodput fell to 0 while the cluster kept completing requests. |
| 4,000 connections, speculative remote writes, urgent handoffs without a wait for prefetch | Every request completed. p50 60 ms and p99 100 to 500 ms at the peak, with four seals of healthy nodes and a worst window of 3.1 s. |

On one machine (docs/reference/performance.md) the same peak saturates the cores.

## What limits it

1. **The autoscaler buys nodes that lower efficiency.** Four nodes serve 40,000/s at 158 µs per request; 22 serve 100,000/s at
   240 µs. A node's CPU time is mostly wake-ups and log writes at low load, so it overstates the work, and each added node raises
   the total. Demand should be measured as distance from saturation, not as CPU time.
2. **False failovers.** One sealed node was running many drains at once, each visiting every transaction each millisecond.
   Drains now share a bounded poll rate; that change has not been measured. The other seals were not explained; the storage nodes
   reported each other dead for 50 to 100 ms in the same minutes.
3. **The generator holds a connection while it waits and retries,** so a 1 s outage of 5% of the partitions delays all classes.
4. **Hot shifts took 200 to 680 ms** from plan to done in the first run, and 120 to 250 ms on one busy machine at 12,000
   requests/s. Owner-driven handoff was not built.

## Projection to 400,000/s

At the first run's 170 to 200 µs of compute CPU per request and a 50% target, 400,000/s needs about 150 one-core nodes, which write
10,000 slots/s at a 15 ms interval. A storage node used 1.2 cores for about 2,000 PUT/s at three nodes, so that needs about 18
storage cores, spread over enough machines for the tunnels. Sixteen proxies of two cores carry the clients. With 150 nodes and
16 proxies a connection carries one message every 6 ms, so nothing coalesces, and packets, at 30 to 70 µs each, become the largest
cost. Nothing here requires another design, but items 1 and 2 must be fixed first.
