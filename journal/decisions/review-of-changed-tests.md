# Review of six tests that were changed after they failed

Subject: Testing

The reviewer (a model) wrote none of them, and compared each with its history. Three had lost strictness, and two of those failed once it was restored.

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
| `TestZoneLossAtHighLoadRestoresGoodput` | `8b9f71d3`: 500 requests/s from 600, and 90% goodput from normal service | Weakened, which hid [a bug](../bugs/cluster/intermittent-queues-block-relief.md). The bound is restored; the rate and manual placement are not. |
| `TestLostSlotsStopRecoveryUntilTheyAreRestored` | Accepted two states | Weakened; each loss requires its own state |
| The checker of claims | `158e9524`: a disconnected client's locks count until its session ends | Weaker for a reason, and only for unknown outcomes. A session that the proxy never ends would excuse its seats for the rest of the run. |
| `scripts/check-mutations` | `cf09f325`: eight runs for generated tests | Weaker, [as recorded](flaky-tests.md); not restored |
| `TestOverloadedNodeIsOffloadedAlthoughEveryMoveAddsExchanges` | 4 plans from 3, and a highest load of 0.6 from 0.8 | One more plan for a stricter result |
| `TestSlowAgentIsChosenOnlyWhenOthersRunMoreInstances` | Other counts | As strict, for a new rule |
| `backup_test.go` | Backups of files | Stricter: no error and no restart is allowed. Nothing checks any more that a backup has only the objects that it needs. |
| The generator's check of indexes | Omits GIN indexes, which are new | Only their searches are compared, so a surplus entry can pass |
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
