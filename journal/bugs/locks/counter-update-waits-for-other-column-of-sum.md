# A counter update waited for one on another column of its sum

Found by an independent tester (a model). An open transaction had run `SET held = held + 1 WHERE total - sold - held >= 1`. The same with `sold` waited for it, with 999 of 1,000 seats
free. So did a restock of `total`, and an amount above its column's share.

**Cause.** The owner turned a condition on a sum into one invariant for each column. It divided the distance to the bound among the columns that some request had added to, and pinned the others.

**Fix.** The invariant is on the sum itself. A sum is a counter that each delta changes by its amount times a factor, so `spec/escrow.pml` applies unchanged. A row caches the tightest
limit of each distinct sum, as of each column, so a decision does not visit the holders. An amount that could overflow another transaction's sum takes the lock.

**Rejected.** A share for every column makes the last seats wait earlier, and the whole distance for each column oversells.

**Cost.** One allocation for each distinct sum of a transaction. A decision visits every distinct sum that is pending on the row.

**Test.** `escrow.TestDecisionsOnSumsHoldForEveryOutcome` checks each decision against every subset of the pending transactions. `escrow.TestOnlyTheLastUnitOfASumWaitsWhicheverColumnsChange`,
`sql.TestCounterUpdatesOfDifferentColumnsOfASumDoNotWait`.
