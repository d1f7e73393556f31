# ADD COLUMN and a reader of whole rows committed in no serial order

Found by an independent tester (a model). One transaction archived `to_jsonb(orders)`. A migration added a column to the
table and to every archived document. Both committed, and the document lacked the field.

**Cause.** A new column was treated as leaving completed statements valid, which is false for one whose result depends on the
set of columns.

**Fix.** Such a statement depends on an object that each new column replaces. That covers `*`, whole rows, row types, triggers,
`NATURAL JOIN`, `COPY TO` and outer references that a new column would capture. Safety rests on that validation alone, which
`spec/catalog.pml` models.

So that it aborts nothing, an interactive transaction also *holds* the object, and `ADD COLUMN` waits for holders: first before it
locks the catalog, then at its commit. The commit closes a gate on each node, at which new holders wait before their statement takes a
lock. If holders remain after 250 ms it opens the gates, waits for those holders, and tries again for twice as long. A transaction whose
catalog is outdated when it first holds the object repeats that statement, unless it is a reader whose snapshot cannot advance, or [has sent rows](add-column-aborts-streaming-reader.md).

With 18 clients that locked hot rows both before and after using the table, holders waited for transactions at the gates, and ten changes aborted ten
transactions. So each later attempt first delays only transactions without locks, until the earlier holders have ended.

**Rejected.** The first fix covered only whole rows, and aborted their writers after 5 s. A table lock as in PostgreSQL lets one idle
transaction stop all writers. Gates without a timeout would need edges in deadlock detection, and a deadlock aborts a transaction too.

**Cost.** Two rounds to every node. `ADD COLUMN` waits for an idle transaction that has run `SELECT *`, as in PostgreSQL.

**Open.** After the fourth attempt (2 s) the change commits, and the remaining holders get `40001`
(`sim.TestKnownBugAddColumnAbortsLongOverlappingUsers`). While long holders always overlap, a serializable change must either stop
them for as long as they last, abort one, or never commit. Doubling the gate's timeout without a limit was tried: with transactions of 12 s nothing
was aborted, and the change took 81 s. It was not kept, because the delay of every new holder then grows with the longest transactions, even if those only read and would not fail.

A gate opens 1 s after its timeout, so a commit that takes longer can abort short holders too. That was not reproduced: a pause of a node for 0.5 s aborted nothing,
and one of 1 s or more aborted the change itself.

A writer that has only listed the columns in a system table holds nothing, and [gets `40001`](list-of-columns-lacks-added-column.md)
(`sim.TestKnownBugAddColumnAbortsWriterThatListedColumns`). Waiting for it would hang a tool that inspects on one connection and migrates on another.
Letting it commit is the anomaly of that entry, so it must be either awaited or aborted.

**Test.** `sim/add_column_test.go`.
