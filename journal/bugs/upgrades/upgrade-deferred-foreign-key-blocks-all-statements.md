# A deferred foreign key blocks every statement after an upgrade

Found by an independent tester (a model). After an upgrade from bd62fbc, even `SELECT 1` got 55006 for good if a recomputed generated column was under a
deferred foreign key.

## Cause

One transaction updated the rows, which queued deferred checks, and then stored the table, which pending checks forbid. More generally, the upgrade assumed
that every error was either temporary or a row's violation, and repeated it before every statement.

## Fix

Rows are recomputed with immediate constraints, and the table is stored in a later transaction. Errors have three classes. A temporary one is retried. A
data exception, constraint violation or `RAISE` is a row's, with the documented results. Any other ends the task, keeps what is stored and is logged. A blocked
cluster has committed nothing of the task, so it continues with this build.

Rejected: keeping the checks deferred. A parent and its children are recomputed in different transactions, so the commit would fail instead.

Cost: a referenced row without `ON UPDATE CASCADE` keeps its old value, and is logged.

`TestUpgradeKeepsDataUsable` shows it.
