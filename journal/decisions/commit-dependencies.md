# One rule for all lock modes

Subject: Locks and commits

## Problem

[Locks passed at prepare](passing-locks.md) only from one exclusive holder to the next. The scripts in `benchmarks/contention` showed what every other
shape cost once its tables were on different nodes: a storage round per transaction, about 35/s. One script committed 4 times in 20 s, because every
retry took a shared range lock and then deadlocked on its write. The lock table was a set of engine fields that 23 files edited, so it had no test of its own.

## Options

| Option | Result |
|---|---|
| A patch for each pair of modes | Three modes, ranges and two orders give about twenty cases. Rejected on paper. |
| Keep such tables on one node | The balancer now tries that. It hides the problem until the tables outgrow a node. |
| One rule: wait for open transactions, follow prepared ones | Chosen. `spec/ordering.pml` came first. |

Within that rule:

- **A plain read under a lock.** Turning it into a shared lock was the first idea. An open shared lock makes a remote prepare refuse, and a refusal cascades
  through a storage round of dependents. Instead the read returns the latest versions, prepared ones included, and records the node's last log stamp. It is
  valid while no later proposal changes it.
- **Cycles.** Dependencies used to be allowed only before a transaction's first prepare, so a write that travelled with the prepare could not follow
  anything. The coordinator's proposal is now a rank, and a prepare follows lower ranks.
- **A writer after a prepared reader** must not abort with it. A flag on the logged dependency would have changed recovery. Instead the writer withholds its
  vote until the reader's abort is durable; a recovery that lacks that record aborts both, which is then consistent.
- **Long chains.** With n prepared transactions on a row, naive lists cost O(n) per lock and per log record. A prepared put hides the locks that it follows, and
  restores them if it aborts. A transaction names only the latest member of each chain.
- **Chains on two nodes.** If both nodes withhold their votes, each link costs a round trip. The remote node votes at once if the coordinator has the same chain.
- **Predicates.** Judging a write by its old row needs a read at an old timestamp, which a read of the latest versions does not have. A read keeps the hashes of
  the keys that matched instead, up to 64.

## What each part gains

Commits in one second of virtual time, `go test ./internal/sim -v -run 'TestContendedRow|TestChainOnTwo|TestFailedStatementRel'`: 24 clients (48 for the
chain), round trips of about 2.2 ms, one run each. The clients allow about 680 and 1,300. "Without" removes one part from the finished code.

| Transactions on the row | `bd62fbc` | Now | Without | The part |
|---|---|---|---|---|
| Puts | 679 | 660 | | |
| Puts and deltas | 44 | 688 | | |
| Puts and shared locks | 364 | 667 | | |
| Deltas and shared locks | 287 | 639 | | |
| Locks without a write | 39 | 656 | | |
| Half commit without a write | 99 | 677 | 119 | Releasing locks before the wait |
| Half fail with an error (commits only) | 58 | 333 | 52 | The same |
| A remote scan under the lock | 34 | 422 | 32 | Reads of the latest versions |
| A chain on two nodes | 37 | 1,288 | 430 | The early vote |
| A plain read, then the put | 37 | 675 | 188 | [Learned locks](implicit-locks.md) |
| A scan, then the put | 37 | 658 | 139 | The same |

With pgbench, on four nodes that shared four cores of a busy machine, 3 to 6 s, one run each. The balancer may have moved tables together during the longer runs.

| Script | 64 clients | 800 clients |
|---|---|---|
| `lock-upgrade/control` | 1,596 | 10,940 |
| `lock-upgrade/one_statement` | 1,723 | 10,783 |
| `wait-under-lock/no_match` | 1,889 | 16,846 |
| `wait-under-lock/second_row` | 1,430 | 9,052 |
| `indexed-hot-row/bid` | 1,601 | 11,905 |
| `lock-upgrade/oldest_row`, before the change below | 562 | 246; 5,052 once on one node |

## Queues on a sharded index

An index on a timestamp has 17 shards, so "the oldest row" is 17 scans under the lock. In `TestQueueOnShardedIndex`, with the shards on three nodes, that gave 22
commits a second. One operation per node still gave 23. The guess had been that round trips were the whole cause, but a trace showed that the first span of a batch met an
uncertain version, and all the others then took the serial path. With reads of the latest versions after an update lock, it is 105.

`SKIP LOCKED` on those spread shards stays near 285/s, one claim per round trip, because all claimers race for the same next key. Letting a loser take any key of
the same node would scale, but two claimers could then get the first and the fifth row, so it was rejected.

## Costs

- A transaction that has written can see a dependency's change to one row without its change to another. It then fails validation, and nothing that it saw leaves.
- A round trip under a lock still limits a row to one transaction per round trip.
- A prepare can be outranked by a reader that prepared while it travelled. A retried or interactive writer therefore keeps younger readers of its rows from
  preparing for 100 ms.
- `hotrow --span --exact` on a quiet machine gave 15,500, 16,800 and 19,500/s, against 16,900, 25,900 and 28,200 at `bd62fbc` (4 s, 3,000 connections). On a busy machine its dips
  followed moves of the partitions that it inserts into, which the balancer then made every second or two; each refused prepare aborts the chain. Reruns now speculate again, and a transaction
  that only adds remote rows passes its locks before it sends its prepares. Neither change was distinguishable from the noise there: 14,100 and 14,300/s against 18,300 and 12,300.
  With a balancer that stops moving them, the rate is steady at about 20,000/s, where `bd62fbc` had 24,400 and 26,500. So the moves were not the whole cause; the profile shows no single one.

A bisection of that workload, with the whole cluster and the client on four cores of a busy machine, 2,000 connections, 5 s, two runs, no moves:

| Commit | Contains | Per second | Server µs per request |
|---|---|---|---|
| `bd62fbc` | | 17,800, 18,300 | 151, 153 |
| `6170585` | | 17,800, 16,800 | 156, 153 |
| `8c5ac02` | Remote prepares pass through admission | 15,700, 15,700 | 165, 173 |
| `fb81e2d` | The lock table above | 14,500, 15,100 | 187, 182 |
| `1b514f2` | The processor governor | 17,500, 17,600 | 159, 162 |
| After `eb36f2c` | | 16,500, 21,300 | 174, 126 |

On the row's node, allocation per transaction is about unchanged, and the added time is spread over granting, preparing, releasing and deciding, at 1 to 2 µs each.

## Votes are kept per participant

A node used to keep every commit decision until all nodes had resolved their older prepares, and scanned all decisions at each heartbeat. The controller now names up to 16
nodes that lag by 2 s, with the watermark of the others, and decisions leave a queue in order. A watermark for each node in every heartbeat would be 16 KB at 1,000 nodes.
The gain was not measured: in the simulator, the failure detector seals a node before a cut keeps its prepare unresolved for long.

## A conflict that counted as a move

`TestConcurrentIncrementsNeverFail` got 40001 in 13 of 1,600 runs. A participant that is aborted between two calls is removed, so its node cannot say why, and answers as after a move.
Moves are retried for only 400 ms, which these requests had used up in 11 to 16 attempts. That answer is now limited by the attempt count, like a conflict.
