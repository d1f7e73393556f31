# A grouped aggregate over a column beyond the 62nd allowed write skew

Found by an independent tester (a model), as a regression of [telling those columns apart](columns-beyond-62-conflict-with-each-other.md).
Two transactions read the same grouped sum, each lowered it, and both committed.

**Cause.** A scan named only the high columns of its decoder. The owner ignores that list during partial aggregation, but a scan that
abandons it reads the aggregated columns from whole rows. Those reads were not validated.

**Fix.** A scan with a reduction names no columns, so all high columns count as read. Every other scan decodes exactly the columns that it
names, and the owner adds those of its conditions.

**Cost.** Such a scan conflicts with a change of any high column, as its reduced batches already did.

**Test.** `sim.TestAbandonedReductionConflictsOnColumnBeyond62`.
