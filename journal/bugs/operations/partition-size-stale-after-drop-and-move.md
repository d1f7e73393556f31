# A partition that moves after DROP TABLE keeps its old size

Found by an independent tester (a model). After `DROP TABLE` and an immediate scale-in, `spate partitions list` showed 43 MiB for under 1 MiB of rows, until
the next controller took over. The storage itself was reclaimed. Splits and merges read the same size.

**Cause.** A node reports an idle partition only if its size differs from the last report. A new owner started with 0 as that value, so it never reported an empty partition.

**Fix.** The node records whether it has reported a size.

**Test.** `txn.TestEmptyIdlePartitionReportsItsSizeOnce`. Two tests through the controller were dropped: after a split of an empty range the size is 0 without the fix too,
and the empty half of another range has an estimated size above 0.
