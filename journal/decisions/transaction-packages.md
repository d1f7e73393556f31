# The packages of the transaction layer

Subject: Locks and commits

**Problem.** One package of 14,000 lines held coordinator and participant. Each used the other's fields, the coordinator took the participant's mutex, and
an optimization was a set of flags on `Txn`. Speculation and prediction each copied the fields of an operation by hand, so a new field was silently dropped.

## Options

| Question | Option | Result |
|---|---|---|
| The local participant | Reach it like a remote one, through messages only | Not built. Its catalog check, its read copies and its commit must be atomic, and it would cost an allocation per transaction. |
| | A Go interface in both directions | Not built: the same allocation |
| | **The coordinator embeds `participant.Local`, and implements two callbacks** | The compiler keeps the fields apart. What the participant read from `Txn` is now in `wire.Request`. |
| Interceptors | A linked chain around every operation, as in CockroachDB | Not built. A one-node request would pass four calls that cannot apply. |
| | **A fixed array inside `Txn`, for other nodes only** | Each has its state and switch, and sees replies and `Unlock`. |
| Buffering | Clone the whole operation | Not built: an operation that is sent again has its header filled in. |
| | **One function, and a test that fails for a field that is neither copied nor listed** | |

A throwaway tool on `go/types` did the move, and listed every reference between the new packages. That list showed three parts that belong to neither side: `clockround`, `procedure` and `host`.

**One wait graph.** `waitgraph` knows only vertices and edges; `participant.ListEdges` supplies all kinds. The old code chose one kind per transaction, and so missed a cycle
when a transaction waited on two nodes at once. `TestIdleBlockerHidesNoDeadlock/ADD_COLUMN` failed 10 of 30 runs before and none after; `TestDeadlockThroughParallelWaitsIsDetected` is the direct case.
The wait at a catalog gate has no edge, because it has a timeout.

**The queue rule** is stated in `locktable/queue.go`, and every queue compares ages with one function. The mechanisms were not merged: keys, ranges and pending writes still have separate
queues, and `participant/queue_order.go` holds two exceptions.

**Not interceptors.** Shared reads and deferred commits stay in the coordinator, and commit dependencies, latch-only steps and unlatched reads in the participant. They change
how an operation runs, not whether it is sent.

## What each optimization gains

`scripts/measure-optimization NAME`: four nodes of two cores, each table on another node, 64 clients, one run of 3 s per script, four settings at once on 32 cores. Two baselines
differed by up to 15%, when the host was busy. "With" is the quiet one, except for `PredictedReads`, which ran beside the other.

| Turned off | Script that shows it | With, per second | Without |
|---|---|---|---|
| `CommitDependencies` | `indexed-hot-row` | 1,641 | 34 |
| `Escrow` | `orm-checkout/one_column` | 614 | 36 |
| `LearnedLocks` | `lock-upgrade/oldest_row` | 1,362 | 470 |
| `Speculation`, and so the two caches that depend on it | `wait-under-lock/second_row` | 1,543 | 929; the on-sale takes 340 µs in place of 270 to 297 |
| `PredictedReads` | The same | 1,545 | 1,261 |
| `LockYielding` | The same | 1,543 | 1,328 |
| `FixedSnapshots` | `read-only-aborts/overview` | 11, none fails | 1; 21 fail |
| `RetryLocks` | None | | It prevents starvation (I14), which these scripts do not provoke |

`ReadCopies`, `SharedReads`, `LockedRowCache`, `LatchOnlySteps`, `UnlatchedReads` and `DeferredCommit` changed nothing beyond the noise there, except one run of `one_column` without the last (450).
No node was saturated, so that says little about those that save CPU time; see [read-copies](read-copies.md), [orm-scaling](orm-scaling.md) and [engine-latches](engine-latches.md).
`remote-reads` aims at the two caches (one run of 5 s, on a busy machine): 864/s with read copies and 794 without; 855/s with the locked-row cache and 845 without.

Nothing was deleted. The locked-row cache is the candidate: it saves at most one call per index, and under contention a prediction saves the same call. TPC-C on a real network should decide.

**Cost of the split.** The on-sale on one node of one core, six runs of 8 s with all builds side by side, on a busy machine. Server CPU per request, median and range: 86.9 µs (85.5 to 106.3) before
the validation of ordered claims, 89.7 (82.2 to 108.7) with it, and 89.1 (84.1 to 110.8) after the split. Three earlier runs at thrice the load gave medians of 126, 125 and 126. The compiler's escape analysis moves no further variable to the heap.

**Wrong guess.** Escrow gains nothing for one-request transactions at these rates, because commit dependencies pass the lock as fast. It matters for interactive ones.
