# Simulator

Subject: Testing

## Problem

The protocol's failures need several faults in a narrow window. Real processes reach few such windows per minute, and a
failure that they find cannot be run again.

## Design

The real code runs under `testing/synctest`, which supplies virtual time, with a simulated network and an in-memory store.
So product code keeps ordinary goroutines, timers and contexts. A hand-written event loop was not tried: it would have
dictated the structure of every package.

`synctest` does not fix the order of events. Determinism needed an overlay of the Go runtime (`scripts/build-simulator`):
map seeds, the order of `select` cases and of simultaneous timers, preemption, and the run queue. The run also needs one
thread and no collection. The last source found was context cancellation, which iterates a map keyed by pointers. Proxies
draw link IDs from `crypto/rand`, so that is now seeded through `testing/cryptotest`; no divergence was seen with them.

A seed costs 0.38 s of CPU with the first workload alone, and 0.58 s averaged over both. The profile is flat (allocation
13%, stack growth 9%, SQL compilation 5%), so nothing was optimized.

## What random faults miss

960 seeds of the first bank workload passed before a comparison with the models found six bugs that they had missed
([protocol-models](protocol-models.md)). To measure that blindness, each mutation of `scripts/check-mutations` was run
against 60 random seeds alone, in the ordinary build:

| Mutation | Failing seeds of 60 |
|---|---|
| `read-validation` | 58 |
| `prepared-writer-wait` | 43 |
| `escrow-pending-deltas` | 20 |
| `seal` | 8 |
| `floor` | 3 |
| `freshness-proof`, `lease`, `escrow-guard` | 0 |

A missing proof shows only on a sealed node whose clock stopped, which hears from nobody, and which a client still reaches.
With that as one fault (`wakeIsolated`), and clients that avoid paused nodes, 2 of 160 seeds detect it. `lease` stayed at
0 of 160. Neither workload has a condition stricter than the `CHECK` bound, which `escrow-guard` (now `escrow-invariant`) needs.

Two further random tests aim at those three. Without a mutation, each passed 40 of 40 seeds.

| Mutation | Test | Failing seeds of 20 |
|---|---|---|
| `escrow-invariant` | `TestRandomConditionalIncrements`: increments with limits, under all faults | 20 |
| `lease` | `TestRandomReadsOnSealedNodes`: the bank, and locking reads in a transaction that spans a seal | 6 |
| `freshness-proof` | The same | 6 |

A first version paused the node for 1.5 to 2.5 s. All 8 of its transactions then failed before their last read, most for a lost connection. The node must wake as soon as it is replaced.

## What was found

About 7,900 random seeds, over several revisions, found no violation. The scripted tests found four bugs, none of them a
wrong answer:

| Bug | Found by |
|---|---|
| No snapshot of the cluster state was ever stored, because its context ended with the update that started it. The root object, which every update rewrites, grew without bound. | `TestRetainedStateLevelsOff` |
| A rerun after a lost node restarted the proxy's 2 s timeout: 2.5 s | `TestRequestWaitsAtMostTwoSecondsForPartition` |
| A node waited its full 1.5 s for an owner, whatever the request had waited before: 2.1 s | The same, on 11 of 40 seeds |
| A dial to a paused node did not count towards those 1.5 s | Reading the code for the previous bug |

## Wrong guesses

- The dial was first blamed for the 2.1 s. Bounding it changed nothing in that test. The request had gone to the paused
  node first, because a simple query has no route.
- A test expected an idle log to be deleted entirely. The slot that proves the last checkpoint always stays.
- The phantom test passed without validation on some runs, because the first transaction's prepared range lock refused the
  second. It now waits for the outcome. Only running it against the mutation showed this.

## 100,800 seeds

Seeds 1 to 100,800 ran on commit `ca99588`: 44 million commits, 1.0 million seals, 3.0 million moves, 81,000 controller takeovers,
512,000 outcome lookups. No seed gave a wrong answer or lost a commit. Two, 10918 and 97998, hung in an undetected deadlock; both
reproduced from the seed alone, and pass with the fix (deadlock-detection.md). The 37,275 errors 40003 came from the runs with a
log retention of 5 s.

Reading the code later found a bug that no seed could: a recovery of more than 8 MiB, repeated within one term after a lost reply and a
permanent error, cached other files than the stored checkpoint named, and the collector then deleted files that successors needed.
The random workloads are too small for that path. `TestRecoveryOfLargeStateIsRepeatedInOneTerm` covers it.
