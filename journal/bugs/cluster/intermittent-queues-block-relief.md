# Intermittent queues on all nodes kept a saturated one from being relieved

**Found by** an independent tester (a model), who restored the original load and bound of `TestZoneLossAtHighLoadRestoresGoodput`. The loosened test also failed, in 1 of 150 runs. It was not reproduced on real processes.

**Symptom.** After the loss of a zone, one node kept 6 of 24 rows and refused 150 to 190 requests/s for over 10 s. The others had a load of 0.3 to 0.6, and no partition moved.

**Cause.** A node with a recent lasting queue took no partition for an overload, because its load is only a lower bound. Requests of 5 ms give a half-loaded node such a queue again and again, so there was no target.

**Fix.** If most nodes have had such a queue, one that is not saturated may take partitions from one that is. A saturated cluster still moves nothing. `TestSaturatedNodeShedsRangesToNodesWithIntermittentQueues` fails without it.

| Build | Failed runs at 600 requests/s, on a busy machine |
|---|---|
| Before | 8 of 128 |
| This fix alone | 4 of 115 |
| `dd265235` alone, which raises the load of a refusing node | 3 of 160 |
| Both | 1 of 283 |

**The remaining failure.** It recurred in 1 of 196 runs of `eef9761c`. With the changes of [early-refusal.md](../../decisions/early-refusal.md), 0 of 1,500 runs failed, and 0 of 2,590 without the fifth change.
So the test has 600 requests/s again. One failure is weak evidence of the earlier rate: 800 seeds of the deterministic build had none.

**Open.** In 34 of those 1,500 runs, a request took over 1 s although it began 5 s or more after the cut. In the five traces that were read, a replacement got 8 or 9 of the 30 ranges, because the orphans' loads predate the outage and
the survivors' include their backlogs. The mean load then stayed near 1.0 in place of 0.55, probably because pgx prepares its statement again after each refusal. So the replacement lost only one range every 1 to 2 s.
Responding to such a `Parse` at the proxy was not built, since the description could be outdated.
`allocator.TestKnownBugFirstReplacementGetsRangesOfSeveralNodes` shows the placement. Two ways of raising the orphans' loads to those of the survivors were tried in that simulation, and not kept:

| Orphans' loads are multiplied by | Runs | With 8 ranges on one node | Mean late requests | Runs with a late one after 5 s |
|---|---|---|---|---|
| 1 | 60 | 1 | 155 | 1 |
| The mean load over the target | 100 | 2 | 146 | 1 |
| The median load over the target | 80 | 0 | 136 | 1, the worst of all, with 93 |

The last evens out the placement, but the symptom stayed, and it gives more to nodes that have a backlog.

**What failed.** Reserving empty nodes for orphans for 4 s, even against an overload. The orphans were often placed before the second replacement was ready, so the first got still more; 1 of 317 runs failed.

**Wrong guess.** That the failures needed manual placement. Those have a cause of their own: a replacement that registers after the recovery stays empty for good, so that variant was not restored.

**Open.** The late replacement under manual placement: `sim.TestKnownBugLateReplacementStaysEmptyUnderManualPlacement`. No fix was attempted.
