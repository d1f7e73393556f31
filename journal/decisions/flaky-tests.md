# Flaky tests and the duration of CI

Subject: Testing

## Problem

A CI run failed in `TestCollectionAndFailoverShareAWriteLimitWithCommits` on a commit that was otherwise sound. It runs about 1,000 tests whose goroutines interleave differently each time, so a few that fail once in 50 runs are enough.

## Search

We repeated the 958 tests of `sim`, `controller`, `sql`, `proxy`, `objstore` and `engine/wal`, and the 33 of `s3server`, at eecebab2: 88,000 runs, up to 150 of a short test and about 6 of a long one.
The race detector shuffles the run queue, which exposes other orders, but takes eight times as long. So it ran once, except on `s3server`, and almost half of the runs used an overlay that sets `randomizeScheduler` in `runtime/proc.go` without it.

| Test | Failures before | After | Cause |
|---|---|---|---|
| `TestCollectionAndFailoverShareAWriteLimitWithCommits/12` | 5 of 240 seeds | 0 of 500 | The failure detector |
| `TestStorageFailureIsReportedWithinSeconds` | 1 of 120 | 0 of 500 | The storage client |
| `TestSuspendedWitnessesPermitStaleRead/cloned_machine`, shuffled | 3 of 150 | 0 of 300 | The test |

A failure in 1% of the runs of a long test would probably have been missed. The tests of real processes ran once.

**A throttled node was sealed.** A rate limit can refuse one log's PUTs for 1.2 s while other logs advance. The detector's probe is a read, which was fast, so it concluded that the node had lost storage.
But a `SlowDown` proves the opposite, and heartbeats already counted them. One during a stall now restarts that timeout, and discards the evidence of a lossy link. The bound of 10 s stays, because a gateway may limit one client.
`TestNodeWithThrottledPutsIsNotReplaced` failed in every run without that.

**A store was reported as full for 6 s after it had space again.** A quorum's third PUT is abandoned when its back-off ends, after the other two have succeeded. Its error was recorded then, and an idle node sent nothing
that would clear it. If that happened on all nodes, the proxy refused every request. An error now counts only if no answer has followed it.

**The witness test** moves one clock a minute ahead, and heartbeats spread that in steps of 100 ms. If the last steps reached the node as it was cut off, its lease had ended and it rightly refused the read. The setup now waits for them.

## Duration

| Change | Effect |
|---|---|
| The tests of `sim` run in parallel | 86 s on six cores; their serial times add up to about 290 s. Subtests stay serial, because some share counters, and so does the deterministic build. |
| Lint, `sim`, mutations, seeds, models and the release build run during the installation | It took 142 s with most cores idle. Tests with real-time bounds no longer run beside `sim`. |
| `scripts/run-test-processes` starts the longest tests first | The race stage has 3,900 s of work for 32 cores, and single tests of 135 s |

The gain of the last two is not measured.

## Mutations that generated tests must find

After the grammar of claims was widened, one run of its 24 seeds found the mutation `skipped-retry-lock` in only 4 of 8 tries. A mutated build now gets up to eight runs, which is a weaker claim about the generator.
The unchanged build must still pass its only run. More weight for claims that conflict with a retry would restore the earlier rate.

Later that rate fell further, so that eight runs usually missed it. One passing run of the script had hidden this: a check that retries needs its rate measured.

| Mutation | Test | Runs that detect it |
|---|---|---|
| `skipped-retry-lock` | `TestGeneratedClaims` | 0 of 11, and once within the script's eight |
| `skipped-retry-lock` | `TestUnrequestedLockChangesNoResult` | 10 of 10 |
| `read-after-lock` | `TestGeneratedLocks` | 11 of 20 |
| `select-into-limit`, `do-nothing-lock`, `sequence-order` | Their generated tests | All of 10 or more each |

For a while `skipped-retry-lock` named the scripted test, and the others got up to 20 runs. Both are undone.

The checker was not the cause: with or without its last change, none of 120 seeds found the mutation. The mutated branch ran in only 8 of them, because a retry hardly ever held a lock on a free seat that another client claimed.
Which change had made that rare was not bisected. Two productions now create these cases on purpose, in sections whose few requested locks cannot explain a missed seat: recounts that conflict with each other, and statements that must leave no lock behind.
The first alone diluted the others (`handler-unlock`: 9 of 12 runs).

| Mutation | Single runs that detect it |
|---|---|
| `skipped-retry-lock`, `select-into-limit`, `do-nothing-lock`, `handler-unlock` | 20 of 20 each, within the first 10 of 24 seeds |
| `read-after-lock` | 12 of 12, within the first 10 of 32 seeds (6 before); one seed in seven finds it |
| `sequence-order`, `stale-gin-entry` | 12 of 12 each |

A change of the grammar changes the scripts of these seeds, so measure again after one. The last mutation is new: the generator now compares the entries of each GIN index with those of a fresh build from the rows.

## Tests that need CPU time

`TestMalformedRequestsGetErrors` once got 503 at a load average of 100. A storage node answers so after 100 ms without a message from either peer, and
clients retry. The test now does too. With a partition of 300 ms injected, it failed 16 of 20 runs before and none of 20 after; CPU contention
alone did not reproduce it in 160 runs.

Medusa and Vendure do not retry 40001, so CI runs the applications after its parallel steps. That took 95 s on a busy machine, without the installation.
Only their position differs; no check of theirs was narrowed. Both passed one run at a load average of 39 to 53 on 32 cores. They stay there, because 40001 is a correct answer that they would report as a failure.

## Three tests of real processes under a CPU shortage

`TestAutoscalerGrowsAndShrinks`, `TestCost` and `TestSteadyState` had failed at load averages of 50 and more. Each ran once on all 32 cores of a machine with other work, and once confined by `taskset` to cores that it also shared.
For the first, a changed copy checked the history before it compared the counts.

| Test | All cores | Confined |
|---|---|---|
| `TestAutoscalerGrowsAndShrinks` | At a load average of 50, all 676,558 requests completed, in 244 s of CPU | On 2 cores, 185,545 of 676,629 completed. The others got no error from Spate, and no connection was dropped. The cluster grew to 16 nodes and returned to 4, with four more seals than the scale-in needs. The history passed its check after a kill of all nodes. |
| `TestCost` | Passed at a load average of 30. 8,000 PUTs/s cost 439 µs each, or 3.5 cores. | On 1 core, 800 PUTs/s passed with the usual latency. At 8,000, about 27,700 of 40,000 exceeded the test's timeout of 30 s. There was no other error. |
| `TestSteadyState` | Passed at a load average of 50, in 138 s of CPU over 62 s | On 1 core it passed too, with latencies of up to 33 s beside a timeout of 35 s. They fell to 0.5 s by the last round. |

The shortage is the cause: each test is an open loop that needs 2 or more cores, the two failures recur once it has fewer, and none showed a wrong result or a loss. No promise covers throughput without CPU time. The tests are unchanged.

One observation is not explained by the shortage alone. With over 20,000 PUTs in flight, the storage client's CPU time per request rose from 0.17 to 1.1 ms, so the one core completed far fewer than its capacity. That was not profiled.

## A limit written into a running engine

CI refused b5ab81e3, which had passed it locally, for a data race in `TestIdleTransactionRetainsBoundedStorageOfDroppedTables`. The test lowered `MaxIdleHistoryBytes` of running nodes, whose checkpoints read it without a lock.
The product never writes that field. The detector reports the pair only if no other synchronization happens to order them: in none of 40 runs, and then in 8 of 400.
The cut-off report first misled: it named a line of `compute.Start` that creates the SQL engine, which starts no goroutine.

Two more tests wrote `MaxUnflushedBytes` and `MaxTransactionBytes` in the same way. All three now set their limit through `compute.Config.ConfigureEngine`, before the engine starts, with the same values, workloads and seeds.
One green run says little about a test that fails once in fifty.

## New tests that depended on chance or on earlier tests

| Test | Failures before | After | Cause |
|---|---|---|---|
| `sim.TestRepeatedCatalogReadOfCommitBlocksNoOtherDatabase` | 2 of 300 | 0 of 300 | The held read lasted 200 ms and one commit. If that took under 50 ms, some of the 250 ms for a second check remained, the stub called the result unchanged again, and the commit rightly succeeded. The read now always outlasts that timeout. |
| `sql.TestKnownBugWritersOfWideRowsWaitWithUncountedValues` | Every run after the first in one process | 0 of 30 | It compares the live heap of the process after two collections, with a margin of 8 MB. The second also frees what earlier tests have left in pools. It now runs in a process of its own. |
| `parser.TestLongCommentsTakeNoMemoryOfTokens` | Every run that was the first of its process | 0 of 3 such runs | It counted 1.7 MB that protobuf allocates once. Parsing `SELECT 1` first did not help, because that converts no tree. The text is now parsed twice. |

`TestMalformedRequestsGetErrors` repeats any 503 once a storage node has suspected a peer. Excusing only a suspicion during the same request would fail by chance, because the election that follows one also gives 503.
No node had a suspicion in 30 runs at a load average near 100, so nearly every run excuses nothing, and a lasting 503 always fails.
