# The seal of a stalled log waits for the same slow PUTs, several times

On separate machines one node's log stalled, and its [seal took 2 s](../../decisions/full-scale-tail.md). Pauses of storage nodes did not reproduce that. A developer (a model) got the symptom in the simulator,
by delaying the PUTs of one log's objects while reads stayed fast. That the real store did this is not known.

| Delay of each PUT | For | Result |
|---|---|---|
| 2 s, only the node's own | The whole run | The seal begins after 1.3 s and takes 0.1 s |
| 0.5 s | 6 s | The node is drained from second 4; no request takes over 0.6 s |
| 1 s | 6 s | The seal begins after 1.3 s and takes 4.2 s; the slowest writes take 5.5 s |
| 2 s | The whole run | It takes 14 s; writes that were sent to the node take up to 15.6 s, and later ones get `40001` |

**Cause.** The controller's probe reads the stalled slot, so it takes storage for fast and the node for cut off. The seal then writes the same log's objects, and takes four to seven times as long as one PUT.
Without it, the node would have gone on committing at the latency of those PUTs.

**Open.** No fix was attempted. A probe that writes changes the failure detection, and fewer rounds in a seal change the fencing protocol. `sim.TestKnownBugSealOfStalledLogWaitsForItsSlowPuts`.
