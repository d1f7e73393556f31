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

A cut between exactly two nodes lasts 0.4 s longer. Heartbeats have a new field, in protocol version 4. A node that loses packets to at most half of its peers, or
only to proxies, is replaced only once one path stays broken. With less loss the rule is slower: in 30 seeds each, the node was sealed within 10 s in 25 at 20% and in 3 at 10%. With two lossy nodes of four, both were in 26. No healthy node was sealed. Delays on paths to an overloaded node break ties, but make nobody lossy.

Tests: `sim.TestNodeWithLossyPathsToPeersIsReplacedAndNoOther`, `sim.TestCutBetweenTwoNodesSealsOneOfThem` (`-loss-seeds` adds seeds), `liveness.TestOnlyCommonEndOfLossyPathsIsDrained`.

## Open

In the simulator, with 10 seeds each, the lossy node was sealed within 10 s in none at 10% loss to its peers, and within 30 s in 5. With loss only to the proxy, it was
sealed within 30 s in 3 at 10% and in 9 at 25%. No other node was sealed. The delays there are random, so the tests give the detector a fixed series of delays:
`liveness.TestKnownBugNodeWithLightLossToPeersIsReplacedLate` and `liveness.TestKnownBugNodeWithLossOnlyToProxiesIsNotReplaced`.
