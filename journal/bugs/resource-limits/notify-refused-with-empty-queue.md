# NOTIFY got 54000 without a backlog

Found by an independent tester (a model). It did on an idle cluster, 12 s after one burst. In notify-without-listener-gives-54000, 130 of 10,700 transactions got it at
half the documented rate.

**Cause.** A node measured the time since the first of its consecutive full listings of the outbox. That time kept running after another node had emptied the outbox.
Without a listener, each flush also ended on a full listing.

**Fix.** A listing compares the timestamp of the oldest row with the clock. Notifications are refused only for one second after a full listing whose oldest row is 10 s
old.

**Cost.** A slight overload is refused later than before. The outbox holds at most about 10 s of notifications.

**Test.** `sim.TestNotificationsAreRefusedOnlyDuringBacklog`, which also requires the refusal under a real backlog.
