# `spate_split` waited for its own transaction

Found by an independent tester (a model). After a write of over 8 MiB, `spate_split` in the same transaction never returned, and the controller recorded and dropped 21 intents per second.

**Cause.** Four or more children go to several nodes. The owner declined that for the caller's own spilled writes, and the command repeated it without a bound or a pause.

**Fix.** After a decline the range is split in place, which no transaction prevents. Moves and merges by command wait 300 ms after each decline.

**Cost.** Such children are spread only later, by the balancer. `spate partitions move` and `merge` still wait, without a message, for another session's bulk write or advisory lock.
After a small write, the split still moves the children and so aborts its own transaction once; the retry finds the boundaries set.

**Test.** `sim.TestSplitInTransactionOfBulkWriteReturns`.
