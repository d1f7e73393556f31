# A statement locks at its first read

Subject: Locks and commits

## Problem

A row that a statement reads and then locks can change in between, which costs a retry, and a retry's shared lock deadlocks on its upgrade.
`benchmarks/contention/lock-upgrade/one_statement` ran at 35/s across nodes, against 1,842/s for the same writes in two statements.

## Changes

Each is counted in calls of the transaction layer; `internal/sql/contention_test.go` has the statements.

| Shape | Before | After |
|---|---|---|
| Update by primary key beside a change of another table | Read, then lock | One locking read |
| The same if a routine or a `WITH` query may change that table | Read, then lock | A locking read, then a second that sees the statement's writes |
| Update by a unique secondary key with a further condition | Read the entry, read the row, lock | Read the entry, lock with the condition as a filter |
| `SET c = c + x FROM` a few rows, as in a sweep of expired holds, or beside a change of another table | Exclusive locks, which stall every addition to those rows | An escrow addition per row |
| A condition on a later key column | Filtered by the coordinator, so any row of the span conflicted | Part of the read's predicate |
| `SKIP LOCKED` through a secondary index | A probe for each row that others have claimed | The scan locks the entry too: the 40th claimer makes as many calls as the first |

## Claims

A claim locks exactly as many entries as the `LIMIT` still needs. Locking spare ones, or the head of each shard, would save calls, but another
claimer could then find nothing while rows are free. For the same reason, a claim with a condition that the index cannot evaluate locks no entry. It
reads candidates in doubling batches, so its calls grow with the logarithm of the claimed rows.

Uncorrelated subqueries do not run before a statement's locks. The aim was to avoid waiting for a prepared writer under a lock, and commit
dependencies removed that wait for transactions of one request.

## Rates

These include the commit dependencies and the lock table that changed at the same time, so they do not isolate the changes above. Transactions per
second, single runs of 3 s on 3 cores of a loaded machine, with `benchmarks/contention/run`.

| Script | One node | Tables and indexes on 4 nodes |
|---|---|---|
| `lock-upgrade/one_statement` | 1,995 | 1,781 and 1,901 |
| `lock-upgrade/oldest_row` | 1,825 | 1,407 and 1,421 |
| `false-range-conflicts/dispense`, 500 offered | 512 | 490 and 499 |
| `wait-under-lock/no_match` | 1,835 | 3,208 |
| `wait-under-lock/second_row` | 1,798 | 1,209 |
| `skip-locked-secondary-index/secondary_index` | 1,083 | 1,197 |
