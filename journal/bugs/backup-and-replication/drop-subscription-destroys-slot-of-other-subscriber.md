# DROP SUBSCRIPTION in a restored dump dropped the slot of its original

Found by an independent tester (a model). The original stopped with 42704, and needed a new copy.

**Cause.** The statement terminated whichever session held the slot, because its own worker runs until the commit.

**Fix.** A worker stores the process ID and start time of its session on the publisher before it streams, and only that session is terminated. A name cannot tell them apart: the copy has the same one.
The statement locks that row, so the worker cannot start again. A subscription with `connect = false` that has never streamed leaves the slot, also while the original is disconnected.
A new worker terminates the stored session too, so the slot of a paused node no longer stays active until `wal_sender_timeout`.

**Cost.** One more commit for each start of a stream. A slot that was created by hand for a subscription that never ran must be dropped by hand; a warning says so.

**Test.** `TestDropSubscriptionLeavesTheSlotOfAnotherSubscription`.
