# A node with a tenth of its core keeps more load than it can serve

Found by a developer (a model) in the simulator, in a search for the cause of [two stalls](../../decisions/unexplained-stalls.md) on separate machines. Whether it caused them is unknown.

One of four nodes needs ten times as long for each request, and reports 90% of its time as stolen. The others could serve all 350 requests/s at 58% of their capacity.
The balancer moves most of its partitions within 2 s, but not all. In 24 of 24 runs, a request that arrived 5 to 7 s after the fault took 4 to 16 s. In 9 of them the goodput of that period was 0 to 1%.
In a cluster that grew from two nodes to four, the node had 1 or 2 partitions after 2 s and 3 to 7 after 15 s, when goodput was 0 in three of three runs. One of those also had its controller killed, so that is not necessary.

At 200 requests/s, a node with a quarter of its core was relieved within 2 s, and one with a tenth still delayed some requests by over 1 s in the first 2 to 9 s, and in two of four runs again after 19 s.

**Cause.** Not isolated. By reading, a node counts with at least a tenth of its cores (`minCapacityShare`), and is offloaded only to the mean load per core. It is [not replaced](../../decisions/slow-machine.md#open).

**Limits of the simulation.** Only admitted requests are slow, so the node reports no pauses, for which the balancer would empty it. One partition is about 70% of what that node can serve.

**Open.** No fix was attempted: it changes the balancer, whose changes need the spike on separate machines. `sim.TestKnownBugStarvedNodeKeepsMoreLoadThanItServes`.
