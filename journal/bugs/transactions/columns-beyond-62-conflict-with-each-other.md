# Columns from the 63rd on conflict with each other

Found by an independent tester (a model). A reader of `c64` got `40001` after an update of `c69`.

**Cause.** A set of columns is a 64-bit mask, whose last bit stands for all higher column IDs.

**Fix.** A read names the high columns that it uses, and its owner keeps a hash of their values for up to 64 rows per batch. A
write that overlaps the read only in the last bit conflicts if it changes that hash, or is a delta of such a column.

**Rejected.** The masks are stored in logs and sorted files, so exact sets need a new encoding of every version.

**Cost.** One hash per row for reads of such columns. Locks, read copies, partial aggregation and the detail of a true conflict
still treat these columns as one.

**Test.** `sim.TestColumnsBeyond62ConflictOnlyWithThemselves`.
