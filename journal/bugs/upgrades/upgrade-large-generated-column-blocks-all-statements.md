# The upgrade of a large generated column exceeds the transaction limit

Found by an independent tester (a model). With 300,000 changed rows on nodes of 128 MiB, every statement waited 14 s and got 54000.

## Cause

One transaction updated the whole table with a savepoint per row, so nothing could spill. 54000 was also taken for a row's violation.

## Fix

Each transaction recomputes 2,048 rows, and a sixteenth as many after 54000. The table is marked as upgraded last. Recomputing is idempotent, so the position is
kept only in the node's memory, across retries. Storing it in the catalog was rejected: each batch would be a schema change on every node.

Cost: nodes that upgrade at once take turns at the catalog lock, and each reads the table until one has finished.

`TestUpgradeKeepsDataUsable` shows it.
