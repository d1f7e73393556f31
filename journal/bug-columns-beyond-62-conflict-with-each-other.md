# Columns from the 63rd on conflict with each other

Found by an independent tester (a model). A reader of `c64` got `40001` after an update of `c69`.

**Cause.** A set of columns is a 64-bit mask, whose last bit stands for all higher column IDs.

**Fix.** None; the bug is open. The masks are stored in logs and sorted files. Assigning the bits differently would misread
stored versions and miss conflicts, and any mapping to 64 bits leaves false ones. Exact sets need a new encoding of every
version. The `40001` is safe.

**Test.** `sim.TestKnownBugColumnsBeyond62Conflict` is expected to fail, and passes while the bug shows.
