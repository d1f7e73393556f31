# A node with lossy links to its peers got healthy nodes sealed

Found by an independent tester (a model). With 30% loss between one of four nodes and the other three, healthy nodes were sealed and the lossy one stayed.

## Cause

The detector saw only the latest reports. TCP's backoff stalls one path at a time, so both its ends had one broken path, and the newer node was sealed. The rule for lossy
nodes measured only the paths to the controller and to storage. The simulator confirmed both: of 40 seeds, 25 sealed a healthy node and 12 sealed none within 10 s.

## Fix

One rule, for nodes and [proxies](lossy-proxy-seals-healthy-nodes.md), in `liveness/path_history.go`: the end whose paths have mostly been delayed, and still are, is the lossy one.

- Heartbeats carry `delayed_nodes`: the peers that left a ping unanswered for 200 ms, the time of one retransmission. All nodes ping both ends of such a path.
- The controller remembers for 10 s the paths that recovered. A lasting cut leaves no history, so it is judged as before.
- A lossy node is an outlier, like one with slow heartbeats: it is the first choice among the ends of a broken path, and is drained after 3 s.
- If the evidence against both ends of a broken path is equal, the seal waits 0.4 s longer.

All of 300 seeds now seal the lossy node alone within 10 s. A first version waited 0.8 s longer on a tie; under light load, where traffic finds a cut late,
it missed the 3 s for a cut between two nodes in 8 of 40 seeds, against 1 before.

An earlier fix only broke the tie, by the paths that had been reported as broken in the last 10 s. It could not help when the first such path decided, nor replace a node whose stalls were all short.

## Cost and limits

A cut between exactly two nodes lasts 0.4 s longer. Heartbeats have a new field, in protocol version 4. With less loss the rule is slower: in 30 seeds each, the node was sealed within 10 s in 25 at 20% and in 3 at 10%. With two lossy nodes of four, both were in 26. No healthy node was sealed. Delays on paths to an overloaded node break ties, but make nobody lossy.

Tests: `sim.TestNodeWithLossyPathsToPeersIsReplacedAndNoOther`, `sim.TestCutBetweenTwoNodesSealsOneOfThem` (`-loss-seeds` adds seeds), `liveness.TestOnlyCommonEndOfLossyPathsIsDrained`.

## Undone: loss to proxies, or to few peers

That rule misses a node that loses packets only to proxies. `9f17c5f1` drained a node once its paths had recovered five times over 3 to 10 s, while their other ends had had no other delay and it was not overloaded.
A proxy pinged all its idle links for 5 s after a delay, which supplied both parts of that evidence.

| Loss from one of four nodes | Share of seeds sealed within 10 s, and 20 s: before (20 seeds) | After (30 seeds) |
|---|---|---|
| 10% to two proxies | 5%, 5% | 70%, 100% |
| 25% to two proxies | 55%, 90% | 100%, 100% |
| 10% to the only proxy | 15%, 30% | 23%, 90% |
| 25% to the only proxy | 50%, 85% | 83%, 100% |
| 10% to its peers | 10%, 35% | 7%, 43% |

No other node was sealed, nor any for a proxy with 3 to 25% loss. On real processes with one proxy, a tester measured 10.9 s at 30% loss, and no replacement in 14 s at 25%.
The rule was undone before a release, because [large uploads got healthy nodes drained](uploads-drain-healthy-node.md).

**Failed attempts.** Requiring that evidence for 3 s more, as for other outliers, met the 10 s in 30% of the seeds at 25% loss to the only proxy. Pinging a suspect from all nodes for 10 s instead of 2 s raised the last row to 5%, 55%;
it was dropped, because 300 nodes would send it 3,000 pings a second for that long.

## Open

A node that loses packets only to proxies stays until a link is unresponsive for as long as in a cut: `liveness.TestKnownBugNodeWithLossOnlyToProxiesIsNotReplaced`.

Light loss gives too few delays within 10 s, above all between nodes, where the spare connection hides most of them: `liveness.TestKnownBugNodeWithLightLossToPeersIsReplacedLate`. As the loss tends to zero, no detector can meet a bound.

With two of four nodes at 10% loss, 4 of 100 seeds drained a healthy node, both with and without `9f17c5f1`. Its paths to the two were the first to be delayed, which is the evidence of its own loss:
`liveness.TestKnownBugHealthyPeerOfTwoLossyNodesIsDrained`. Waiting for more would delay every other case.
