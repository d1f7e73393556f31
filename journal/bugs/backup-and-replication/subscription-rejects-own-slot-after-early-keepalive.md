# A subscription refused its own slot after an early keepalive

Found by an independent tester (a model). After one reconnection, each retry reported that another consumer had used the slot.

**Cause.** A keepalive has the position of PostgreSQL's reader, which starts at `restart_lsn`, below the confirmed position. The worker stored it, and the check for a gap then failed.

**Fix.** Such a keepalive counts as the slot's position, and does not update the lag. The check stays.

**Test.** `TestKeepaliveBeforeTheSlotCountsAsItsPosition`; `TestSubscriptionStopsAtAnErrorUntilItsCauseIsGone` for the check.
