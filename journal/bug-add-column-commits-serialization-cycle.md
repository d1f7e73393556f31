# ADD COLUMN and a reader of whole rows committed in no serial order

Found by an independent tester (a model). One transaction archived `to_jsonb(orders)`. A migration added a column to the
table and to every archived document. Both committed, and the document lacked the field.

**Cause.** A new column is treated as leaving completed statements valid, which is false for one whose result depends on the
set of columns.

**Fix.** Partly fixed. A statement with a whole-row reference depends on an object that each new column replaces. `ADD
COLUMN` waits up to 5 s for open writers that depend on it, and the rest get `40001`. **Still open** for `*` and for the
`NEW` and `OLD` of a trigger.

**Rejected.** The same dependency for `*` and for every table with a trigger would let `ADD COLUMN` abort most interactive
transactions of an ORM, although it is promised to abort none. Without aborts it needs a table lock, under which writers do
not continue.

**Cost.** A round to every node for each added column, and that `40001`.

**Test.** `sim.TestSchemaChangeWaitsBrieflyForOpenWriters`. `sim.TestKnownBugTriggerRowLacksConcurrentlyAddedColumn` shows
the open part.
