# Deleting a parent row conflicted with every write to the child table

Found by an independent tester (a model). The child's only index on the referencing column was `(show, normalize_code(code))`. The deletion of one show gave
40001 if another session inserted a ticket of another show.

**Cause.** After the [fix for stale entries](../types/stale-domain-index-read-after-drop-domain.md), a foreign key used no index on a routine, and scanned the table.

**Fix.** It uses that index unless another is as selective, fetches each row, and [accepts one entry per row](../resource-limits/safe-cast-index-exceeds-statement-memory.md).

Every child must then have an entry. In a unique index, the key that a changed routine computes for one row can be that of another row's entry, which a write
removed or overwrote. A write now verifies whose entry it is, if the index starts with a plain column.

**Cost.** A fetch and an evaluation of the key per child. With such a unique index, a write and a read per deleted or changed entry, instead of one batch.

**Test.** `sim.TestParentDeletionThroughIndexOnRoutineIgnoresOtherChildren`, and `ddl/testdata/repeated_index_entries.sql`.

**Not repaired.** An entry that an earlier version has removed in that way stays missing until the index is created again.
