# An undecided delta blocks its counter while a younger holder is idle

Found by an independent tester (a model). With 10 left, an idle transaction held 4 and an older one asked for 8. A request for 1 then waited
until the idle one ended.

## Cause

The [fix for starved additions](restock-starves-behind-sold-out-buyers.md) queues deltas behind an undecided one, and lifted that only
for an idle holder that was older than the waiter.

## Fix

Any idle holder lifts it, until the one that has been idle longest ends. That alone would starve the waiter behind buyers that each pause
for over a second, so each such end starts a period in which deltas queue regardless: 1 s, then twice as long each time. Cost: a delta can
wait for that period, which exceeds 1 s only after several idle holders in a row have outlasted the earlier ones.

`TestUndecidedDeltaBehindYoungerIdleTransactionBlocksNoOther` shows it.
