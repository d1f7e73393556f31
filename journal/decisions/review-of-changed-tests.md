# Reviews of changed tests

Subject: Testing

The first review covered six tests that were changed after they failed. The reviewer (a model) wrote none of them, and compared each with its history. Three had lost strictness, and two of those failed once it was restored.

| Test | Change | Verdict |
|---|---|---|
| `TestCostOfRampOnNearlyIdleNodesIsNotUnderestimated` | `9b3eeb7`: 10 to 12 nodes, from 11 to 13 | Weakened; restored |
| `TestMeasureMassHandoff` | `32868a8`: 4 commands, from 2,000 | Weakened; restored |
| `TestAutoscalerGrowsAndShrinks` | Four changes of its inputs | Growth weakened; covered by a second test |
| `TestSwampedNodeGivesUpHalfOfItsRangesWhole` | `9319424`: deleted | Its successor is as strict |
| `bench append` | Real-time cycles need `--strict` | As strict as the promise since `826f288` |
| The on-sale checker | Needs a quiescent database | No rule was weakened; the precondition is checked |

## The ramp

The rewritten autoscaler asked for 10 nodes, and the bounds moved with it, at the same target utilization and without a stated reason. The first slope of a ramp can be a
little too low, and the hysteresis of 10% prevents a correction. The assumed cost of a request on nearly idle nodes includes that 10%, and the original bounds hold.
Such a ramp starts up to a tenth more nodes.

## The mass handoff

It asserts no time, but it was the only test that required thousands of concurrent commands to succeed. So nothing noticed that
[the limit on admin requests](../bugs/operations/admin-connections-delay-sql.md) refused them. Of 2,000 concurrent moves on `spate dev`, 1,756 got status 503. With the fix, all
succeed in 0.8 s.

The test sends one command for each partition again. It runs only on request and needs 13 GB; it was not run for this review, so its gaps with 2,000 connections
are not known. `TestConcurrentAdminCommandsAreNotRefused` runs in CI.

## Growing and shrinking

| Commit | Target utilization | Quiet and peak requests/s |
|---|---|---|
| `aae1887` | 8% | 300 and 12,000 |
| `9739f54` | 20% | 300 and 24,000 |
| `aa95de9` | 20% | 100 and 24,000 |
| `a527a5b` | 10% | 300 and 24,000 |
| `a0708f0` | 5% | 300 and 24,000 |

The assertions never changed. The first two changes hid a real fault, that idle nodes counted as load. `a527a5b` fixed it, and shrinking at 5% is stricter than the original.

Growth to 12 nodes needs only a third of the original load for each request. With the original inputs, one run reached 6 nodes. Those inputs require a request to cost over 70 µs,
which a faster engine or machine must be free to undercut, so they were not restored. `TestSpikeGrowsClusterInProportionAndShrinksIt` gives them to the autoscaler with a fixed cost,
in simulated time. It requires 12 to 16 nodes below a maximum of 100, and then 4.

## Evacuation

`TestOverloadedNodeShedsMostRangesWholeInOnePlan` has the same 12 nodes, 400 ranges and refusals. It also requires whole ranges and all 11 targets in one plan. It accepts 200 to 399 moves
in place of exactly 200, which was the constant of the deleted rule. The file's other test, `TestEndOfLongOutageIsNotExtrapolated`, still exists, and checks the node count.

## Real-time cycles

The simulator once discarded every real-time cycle, and with it partial commits and reads from the future. `826f288` gave those their own rules. What only `--strict` reports is
strict serializability, which Spate does not promise. The default still requires serializability, and that a read reflects every earlier acknowledged commit.

## The on-sale checker

It reads the final state in many transactions, so a timed-out request that commits meanwhile looks partial. The risk was in the advice to repeat the check, which gave no way to tell
that from a real violation. A scan that finds violations is repeated. If the counts differ, the check fails with the first scan's findings and without a verdict. It never passes on
the second scan. `TestViolationThatSecondScanLacksIsAnErrorAndNoVerdict` shows it.

## Later changes, from `f32a0160` on

Another independent tester (a model) read the changed and removed lines of these tests. Of those between `f32a0160` and `05bd33bc`, only the listed ones were read.

| Test | Change | Verdict |
|---|---|---|
| `TestZoneLossAtHighLoadRestoresGoodput` | `8b9f71d3`: 500 requests/s from 600, and 90% goodput from normal service | Weakened, which hid [a bug](../bugs/cluster/intermittent-queues-block-relief.md). The bound and the rate are restored; manual placement is not (see below). |
| `TestLostSlotsStopRecoveryUntilTheyAreRestored` | Accepted two states | Weakened; each loss requires its own state |
| The checker of claims | `158e9524`: a disconnected client's locks count until its session ends | Weaker for a reason, and only for unknown outcomes. A session that the proxy never ends would excuse its seats for the rest of the run. |
| `scripts/check-mutations` | `cf09f325`: eight runs for generated tests | Weaker, [as recorded](flaky-tests.md); restored by `3b1ab5e0` |
| `TestOverloadedNodeIsOffloadedAlthoughEveryMoveAddsExchanges` | 4 plans from 3, and a highest load of 0.6 from 0.8 | One more plan for a stricter result |
| `TestSlowAgentIsChosenOnlyWhenOthersRunMoreInstances` | Other counts | As strict, for a new rule |
| `backup_test.go` | Backups of files | Stricter: no error and no restart is allowed. `TestBackupStartsAgainAfterLosingAFileAndLeavesNoUnusedObject` counts the objects. |
| The generator's check of indexes | Omits GIN indexes, which are new | Only their searches are compared, so a surplus entry could pass until `3b1ab5e0` |
| `TestTwoRefusedPrefixesStallALogWithoutASeal` | Other nodes may report the outage | Justified: all three logs use those prefixes |
| `TestConcurrentSealsShareABoundOnListings` | Uses the store of format 4 | The same bound. `TestStoresOfEarlierBuildsOpen` checks the rows. |
| `TestPrefetchOfWideRowsIsBounded` | Turns blobs off | As strict; it would otherwise fetch nothing |
| `row_lock_test.go`, the spilled retry | `DO NOTHING` and a retry's locks no longer give 55P03 | They follow the new rule, and require the conflict or the wait |
| `TestRandomFaults` | Four of five seeds have no witnesses, like the default | As strict, with more required counters; a second test keeps witnesses |
| `950b6e96`, `restore_test.go` | Tests of known bugs became tests of their fixes | Stricter |
| `replica/history_test.go` | Two known bugs became assumptions | The same assertions |
| `.ci/run` | Steps run concurrently | Every step remains, and one that fails still fails the run |
| Lists of refused SQL | Lost the forms that are implemented now | As strict |
| `backlog_test.go`, `format_test.go`, `slow_test.go`, `kubernetes_test.go`, and the others since `05bd33bc` | New formats and signatures, more cases | As strict |

## A third review, of what the second omitted and of the changes from `eef9761c` on

A further independent tester (a model) read every removed line of these tests.

| Test | Change | Verdict |
|---|---|---|
| `pool_exhaustion_test.go` | `cbcecf07`: the zone loss has 600 requests/s again | The original rate and bounds; 210 of 210 runs passed. **Still weaker in one way:** the balancer is on, so the failover alone need not place the ranges well. |
| `storage_test.go`, lost slots | A lost slot became a lost segment; lost last slots follow two laps of the ring | As strict for one lost object, with more cases. The loss of both copies in the first lap needs a reported count, as the guarantees state; with a head, storage alone showed it. |
| `storage_test.go`, the reverted node | Requires the whole log to be collected, not one slot | Stricter |
| `storage_test.go`, slow servers and refused prefixes | All entries are slow, not one head; a known bug became `TestOneRefusedPrefixStallsNoLog` | Stricter |
| `known_transaction_bugs_test.go` | Five tests deleted | Each has a successor that requires the correct result. That of `SKIP LOCKED` heals its link after 100 ms, because the read now waits. |
| `sequence_change_test.go` | Pauses the backup at another read | As strict: it fails if the counters are taken from the rows' cut |
| `backup_test.go` | Damages the largest file, not chunk 2, and also deletes it; waits 3 s for a flush | Stricter |
| `file_backup_test.go` | `312cc6b8`: a known bug deleted | Stricter: a backup must equal the recovery of the killed cluster |
| `TestMalformedRequestsGetErrors` | Repeats a request after 503 | Slightly weaker, for [a reason](flaky-tests.md). A lasting 503 still fails, but one that a malformed request causes only once would pass. |
| `TestOnlyBlocksThatAreReadOftenAreUnpacked` | Turns `RecentRows` off | As strict; repeated reads of one row would otherwise not reach its block |
| `replica/history_test.go` | Two known bugs became assumptions | The same assertions, and the guarantees state the assumption. The behavior is not fixed. |
| `wal/loss_test.go` | `b7a1628e`: two known bugs moved to `double_fault_test.go` | Stricter: they also require the error, or the count that reveals the loss. Without a count the loss remains undetected. |
| `undone_slot_test.go` | Shares its setup with four new tests | The same assertions |
| `lock_table_test.go` | Two known bugs became a matrix of conflicts | Stricter |
| `scripts/check-mutations` | Up to 20 runs, and a scripted test for `skipped-retry-lock` | Was weaker; `3b1ab5e0` restored one run and the generated test. Two mutations were renamed, and none was dropped. `seal` names another test than before. |
| The simulator's lossy link | `bbf9c8ae`: a canceled read ends at once | Justified, since an HTTP request does. A canceled write still takes effect. |
| The sales checker | `b6766681`: measured clocks | No condition of a rule changed. A request is widened by its measured error, and the report says by how much. |
| `eb641977`, `5d6b2438`, `4009f336`, `3a8c2dcb`, `6991a1b9` | Shared helpers, names and signatures | The same assertions |
| `TestExplain`, `TestCompileRefusals`, `printed_definitions_test.go` | `TIMING OFF`; forms that are implemented now | As strict |
| `abandoned_lock_test.go` | `52a1a2e7`: a known bug became a test of its fix | Stricter: four statements in place of one read. It heals its link after 200 ms, because they now wait. |
| `TestManualRehearsesSale` | `4d809bff`: the parent must lack the table, not its rows | Follows the changed guide, and no longer writes to an inherited table; `sim.TestBranchAndParentAreIndependent` is the test of that isolation |
| `TestClusterFigures` | `36442d01`: three decimals | As strict |
| `5f8644bf`, `3d205127` | Renames in 99 and 27 test files | The sequence of numbers, operators and kinds of assertion is the same in each file |

The zone loss with manual placement failed 3 of 60 runs, and 1 of 60 on the parent of `8b9f71d3`, which dropped it. So it never held reliably, and the counts do not show a regression.
It was not restored: with `--balance=false` new nodes stay empty by design, and the test cannot control when a replacement registers.

### New tests that had never failed

Each mutation of the product ran against the test that should detect it.

| Test | Mutations | Survived | Added; all mutations are now detected |
|---|---|---|---|
| The gap of several segments | 3 | 0 | |
| The controller's log line for a lost slot | 3 | 0 | |
| Measured clocks | 15 | 5 | Reads that overlap a hold by 0.5 ms, since bounds that narrowed a request passed; drift outside the probes; a probe's duration; the note on drift; two reference clocks |
| `printed_constants.sql` | 5 | 1 | Constants that name a table or type |
| `utility_checks.sql` | 6 | 0 | |
| Triggers on views | 2 | 0 | |
| `EXPLAIN ANALYZE` | 5 | 1 | The startup time of a second loop |
| `cursors.sql` | 9 | 2 | Two rules of `NO SCROLL`, recorded from PostgreSQL |
| Refused uses of cursors | 3 | 1 | `%TYPE` of a cursor |
| The size of ingested tables | 3 | 3 | `lsm.TestSizesOfIngestedIndexesNeedNoCachedTail` |

One further mutation, which ignores that a constant read the transaction's time, survives. `CREATE TABLE` replaces `'now'` with its value, so the test would need a definition of an early version.

### Votes in a backup

`history/votes.go` was compared with the participant's code, and no fault was found. It treats a dependency that is no longer prepared as committed, which holds because the aborts of dependents are logged first.
Its tests detect five of six mutations. The sixth counts prepares above the instant. Such a transaction is omitted either way, so that should only keep the rounds on a running cluster from ending; no test has load during this path.

### Generated SQL

Routines now read through cursors, and a critical section may lock its table while others lock one of its rows. The latter is omitted under all faults, where a new node admits `FOR UPDATE`.
No bug was found in seeds 1 to 150, 200 seeds each of `locks` and `items`, and 60 replays on PostgreSQL. Without weak table locks, `TestGeneratedLocks` failed 6 of 7 runs, too few for
`scripts/check-mutations`. The replay on PostgreSQL detects a wrong `FOUND` after `FETCH`. `NOWAIT` on a table lock is not generated.

## A fourth review, from `20fead54` to `a6702253`

A developer (a model) who wrote none of them read every removed line of the 50 test files that lost lines.

| File or test | Change | Verdict |
|---|---|---|
| `sim/resumed_reader_test.go` | Aligned again for two new cases | Stricter; the three earlier cases are unchanged |
| `sim/branch_test.go` | `TestBranchDeletionFreesFullStore` deleted | Weaker; restored in `full_store_test.go` |
| `sim/backlog_test.go` | Each segment counts once; 150 slots from 200, and fewer than 24 requests | Stricter in what is read, weaker in repetitions, [which hedges cause](../bugs/testing/recovery-test-counts-repeated-segment-reads.md) |
| `sim/exit_evidence_test.go` | The nodes' clocks stop | As strict: leases last, as the setup intends |
| `sim/undone_slot_test.go`, `sim/storage_health_test.go`, `wal/double_fault_test.go` | The setup also withholds the head's count | The same assertions. The head now reveals these losses, so each needs one more fault. |
| `wal/seal_test.go` | Exactly 145 reads, from fewer than 80 | A higher cost, of reading the whole ring so that a lost slot hides no commit |
| `wal/loss_test.go` | 100 ms in place of twice a constant of 50 ms | The same |
| `sim/undecided_backup_test.go` | Writes are held while the store is copied | As strict; the copy is now of one instant |
| `sim/replication_test.go` | The refused rewrites fail at their commit | Stricter; the stream's own refusal is still tested, on a catalog as a release left it |
| `sim/abandoned_lock_test.go`, `sim/generated_test.go`, `sql/limits_test.go`, `ddl/random_test.go`, `objstore/versions_test.go`, `table/table_test.go`, `sql/printed_definitions_test.go` | More cases, fields or objects | Stricter |
| `sim/implicit_lock_test.go`, `sim/lock_table_test.go`, `sim/ordered_claim_test.go`, `sim/spill_test.go`, `proxy/long_text_test.go`, `proxy/known_bugs_test.go`, `sql/known_regressions_test.go`, `sql/projection_alias_test.go`, `ddl/stale_entries_test.go` | Known bugs became tests of their fixes | Stricter. The buffered cursor is refused, not corrected, and a retry outlasts a `lock_timeout` only from its sixth conflict. |
| `sim/known_transaction_bugs_test.go`, `sim/load_schema_change_test.go` | A known bug has a narrower trigger | As strict; the earlier trigger has a test that requires the correct result |
| `sql/known_bugs_test.go` | 13 known bugs deleted | Their statements were run again. **Six still differ from PostgreSQL**, and their tests assert that as a stated difference: an unvalidated domain check, a volatile output beside a set, a lock under an enclosing update, a stable sort key under a lock, the order of unread modifying queries, and `citext` outside the search path. |
| `e2e/clients/import_test.go` | A known bug became a test of the memory limit, which counts 16 MiB for mapped files in place of their size | Weaker than the limit on all resident memory. The bug is open again, as `TestKnownBugWritersOfWideRowsWaitWithUncountedValues`. |
| `lsm/model_test.go` | A late delta no longer had the timestamp of the preceding `Put` | Weaker; restored, and 1,500 cases pass |
| `sql/counter_forms_test.go` | Assignments beside a counter became additions | Follows `0563e99e`, after which such an update locks its row |
| `sql/statement_effects_test.go` | 40001 for a changed row that still matches, in place of skipping it | Follows the new rule; `changed_candidate_test.go` requires the client's results |
| `proxy/replay_test.go`, `proxy/retry_test.go` | `PREPARE` no longer prevents a retry | As strict: it moved to the cases that must succeed |
| `allocator/backoff_test.go` | A shared simulation, whose load follows the ranges | The same bounds, and two more tests |
| `ddl/upgrade_review_test.go` | A function wraps two casts that are no longer immutable | The same assertions |
| `e2e/replication_test.go`, `e2e/stored_disks_test.go`, `row/delta_test.go`, `proxy/harness_test.go` | Shared helpers | The same assertions |
| `cmd/spate/backup_test.go`, `gate_test.go`, `health_test.go`, `ordering_test.go`, `catalog_test.go`, `upgrade_test.go`, `participant/load_test.go`, `request_test.go` | Signatures, fields and format numbers | The same assertions |

### What the earlier reviews left weaker

| Test | Now |
|---|---|
| `TestMalformedRequestsGetErrors` | It repeats a request after 503 only if a node has suspected a peer, which none did in 8 runs. A store of one node would need no exception, but the least is three. |
| The checker of claims | [A session must end](generated-concurrent-sql.md#checks-that-were-omitted-under-faults) |
| Prepares above the instant | `history.TestTransactionAboveTheInstantChangesNoVote` detects the mutation |
| The constant that reads the time | The mutation changes nothing, because the only caller also reads the time zone, which sets the same flag. `TestStoredRelativeTimeIsPrintedAsItsLiteral` fails if that flag is ignored. |
| `TestAutoscalerGrowsAndShrinks` | Unchanged, for the reason above: its original inputs demand a slow engine |
| The zone loss with manual placement | `TestFailoverAloneRestoresGoodputAfterZoneLoss` has the original rate and bounds, and passed 160 of 160 runs. **It still differs in one way:** the recoveries wait until both replacements have registered. |

Without that wait it failed 3 of 140 runs. In each, only one replacement had registered, and it owned 7 or 8 of 29 ranges, where an even share is 6. Its backlog had not ended after 11 s.
The outage inflates the survivors' measured load to about 0.75 cores, against 0.5 for the ranges of a lost node, and `placeRanges` fills an empty node to that level. The balancer, which is on by default, corrects it; the placement was not changed.
