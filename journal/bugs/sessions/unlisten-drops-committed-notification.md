# UNLISTEN dropped an acknowledged notification

Found by an independent tester (a model). `LISTEN`, `NOTIFY` and `UNLISTEN` on one connection delivered nothing.

**Cause.** Delivery takes a second log write, and the proxy removed the channel at once.

**Fix.** A commit that removes a channel, `DISCARD ALL` included, first finds the end of the queue and waits for the proxy to read that far. It delivers those batches
before its reply.

**Cost.** One or two log writes for such a commit. It gets 40001 if the partition of the notifications is unavailable for 10 s.

**Test.** `sim.TestUnlistenFollowsEarlierNotifications`.
