# The last notification of concurrent counter updates did not carry the stored value

Found by an independent tester (a model). Concurrent transactions ran `UPDATE shows SET sold = sold + 1, last_buyer = $1; NOTIFY sales, $1`. In 11 to 22% of the
rounds, the last notification named another buyer than the row.

**Cause.** Notifications are ordered by the coordinator's clock before the commit. A row lock makes that the commit order, but a counter update took none, and its
assignment was ordered by the commit timestamp, which is the highest proposal of all participants.

**Fix.** An update with an assignment [locks its row](counter-increment-lost-after-concurrent-assignments.md). Additions commute, so no row shows their order.

**Cost.** That of the lock.

**Test.** `sim.TestLastNotificationOfCounterUpdatesHasTheStoredValue`.
