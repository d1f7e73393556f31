# A slot that found no budget for a hedge stalled its log for a second

Found by a developer. The [updates of the head](../log-and-files/reported-count-lost-with-controller.md) changed the random latencies of `TestSlowServerOfAThirdOfTheEntriesDoesNotDelayTheLog`,
and its p99 rose from 34 to 750 ms. The code before that change failed with 2 of 10 other seeds.

**Cause.** When a server stops responding, the slots in flight use up the hedges that a new log has saved. A hedge without budget was dropped, so that slot waited for the timeout of its
attempt, although the following slots refilled the budget within milliseconds. The first guess, a read-back without a hedge, was wrong.

**Fix.** While a slot's third entry is unused, its hedge is tried again after each hedge delay.

**Cost.** None: hedges still add at most 5% to the requests. So a log that is a second old, and whose window fills before the budget does, still waits: 3 of 40 seeds.

**Test.** `objstore.TestQuorumUsesItsReserveOnceTheBudgetOfHedgesHasRefilled`.
