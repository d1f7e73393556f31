# The upgrade overwrites its own cascaded update

Found by an independent tester (a model). In a table that referenced its own generated column, a child kept its parent's old key.

The scan had read the child before the parent's update cascaded to it, and then wrote it from those values. `RecomputeRows` reads each row again once an earlier
row of its batch has changed in a referenced table, which costs one read for each such row.

A first test let the child's own unique column change too. It passed without the fix, because the stale write then failed as a false duplicate and was undone.

`TestUpgradeKeepsDataUsable` shows it.
