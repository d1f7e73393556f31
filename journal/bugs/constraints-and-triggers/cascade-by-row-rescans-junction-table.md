# ON UPDATE CASCADE scanned a junction table once per parent row

Found by an independent tester (a model), as a regression of running actions by row. With any trigger on the child, an update of
6,000 parents took over 30 s, against 0.8 s.

**Cause.** Each action through one key changed the child's primary key. That removed the entry of its other parent from the cache
that stands in for a missing index, and each miss scanned the table. Triggers that no action can fire also forced the order by row.

**Fix.** A written child joins the entry of its parent. Only enabled `UPDATE` and `DELETE` triggers force the order.

**Cost.** A cache can gain another 16 MB. Beyond that, entries are removed and loaded again.

**Test.** `TestCascadeByRowDoesNotRescanJunctionTable` in `internal/sql`, with a trigger that fires.
