# A restore of rows replayed the source's notifications

Found by an independent tester (a model). A listener of the target got the source's old notifications, and missed 3 of 4 new ones.

**Cause.** The restore copied every system index but those on a list, and the queue of notifications was added after that list.

**Fix.** It copies only the sequences, the statistics and the subscriptions.

**Cost.** None.

**Test.** `sim.TestRestoreOfRowsKeepsNotificationsOfTarget`.
