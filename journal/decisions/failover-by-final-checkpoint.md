# Failover goes through one final checkpoint

Subject: Failure detection and failover

## Problem

The first design had each successor replay the sealed log and resolve its undecided transactions. That
raises three questions: who answers for the dead node's votes, how long they are kept when "the participant"
has become several successors, and what happens when a successor dies before its first checkpoint.

## Options

| Option | Storage rounds after the seal | Cost |
|---|---|---|
| Each successor replays | read checkpoint, read log, Acquire | The log is read once per successor; votes must be retained until all successors have logged each outcome |
| The controller replays once and writes a final checkpoint | the same, plus one PUT | One more round (about 20 ms); the controller's CPU |

## Decision

The final checkpoint. It holds the partitions with their unflushed rows, the unacknowledged releases and the
commits, and nothing undecided. A grant after failover is then the same message as the handoff of a move, and
chained failures need no extra rule: a range names the node whose release or final checkpoint holds it until
some owner's Acquire is durable. Prepare records need no read spans, because nothing is served before every
outcome is known.

## Consequences found on the way

- **A release record needs no rows.** Replay derives them from the state before the record. But the handoff that
  was really sent may name newer files than replay derives. If the source dies while the target's Acquire is
  still in flight, the collector would delete them. The record therefore lists the files that were sent.
- **Votes are forgotten by a watermark,** not by acknowledgements: each heartbeat carries the lowest proposal
  without a durable outcome, and the reply carries the minimum over all nodes. This saves two messages per
  transaction. The cost is that one stuck node makes every node retain its votes until it is recovered.
- **"No record" can be a forgotten commit** if the asker was sealed long ago and has just woken. Applying that
  abort would let it serve a read, within its old lease, that lacks a committed write, or tell a client 40001.
  A participant therefore writes a fresh slot before it applies an abort that it inferred.
- **The collector reads log tails** as well as checkpoints, so a source can drop a release as soon as the
  target's Acquire is durable. An absent slot ends that read, so the collector checks afterwards that the log
  was not truncated meanwhile.

## A failover in the ramp

Killing one of the first four nodes gave a worst window of 3.4 s, although its partitions had owners after 0.63 s. Three nodes held about 35,000 requests/s, which the ramp passed in that second. New nodes came 3.3 s
later and needed 4 s more for their share. So most of the window is backlog, and depends on a node's capacity and on the speed of warming ([batched-release](batched-release.md)).

| Finding | Change |
|---|---|
| Successors warmed their first 128 ranges, and then paused for 500 ms | No pause. In the simulator, 189 of 384 ranges were cold 100 ms after the failover, and none is now. |
| The checkpoint and the log were read only after the seal was recorded | The slots that a heartbeat showed durable are replayed meanwhile. The gain was not measured; an idle log shows none. |
| The median gap of all partitions after a kill had risen from 53 to about 100 ms. A replacement that starts at once registers before the recovery ends, and the balancer moved 1,338 healthy ranges to it. | The replacement stays empty for the ranges of the failed node |

Afterwards `TestMeasureOutages` had median gaps of 68, 61 and 74 ms after a kill, and outages of 0.56 to 0.61 s, which is unchanged.
