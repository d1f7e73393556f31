# Some comparisons conflict with every row

Found by an independent tester (a model). A scan for `price > 100` got `40001` after the insert of a price of 1. The same
holds for floats, `IN` lists, and a column that was added with a default.

**Cause.** The owner of a partition judges a write by comparing encoded fields, without the catalog. Numerics and floats are
not ordered by their bytes, and an absent field may mean the default.

**Fix.** A condition carries the encoding of its column, the scale of its integer fields and its result for an absent field. The
owner compares floats, decimals, intervals, `char(n)` and `citext` with them. An `IN` list on a field goes to the owner too, and the executor still tests it.

**Rejected.** Comparing numerics as floats cannot decide values that round alike, and so not `price > 100` for a price of 100.

At first every row still counted for a list of over 64 values, which the owner searched linearly, and for one on a key column that does not bound the scan. A list is now sorted, with a table of
offsets, so the owner searches it by bisection, and it can apply to an element of the key.

**Cost.** Four fields of the condition message. Every tracked read keeps a copy of its list, and too many bytes of reads make all of them coarser. So a list has at most 1,024 values, and a scan that
repeats one of over 64 for many prefixes or outer rows sends it only until 65,536 values. Beyond that it counts as a large read.

**Test.** `sim.TestScanConflictsOnlyWithRowsWithinItsComparison`, `sql.TestComparisonAtOwnerEqualsComparisonInExecutor`.
`sim.TestScanWithListOrTextComparisonConflictsOnlyWithMatchingRows`, `sim.TestScanWithLongListOrListOnKeyConflictsOnlyWithMatchingRows`, `sql.TestListsAndTextComparisonsAtOwnerEqualThoseInExecutor`.
