# A listener received nothing after a failed COPY

Found by an independent tester (a model). Notifications resumed only after its next query. A lone Flush or Close had the same effect.

**Cause.** The proxy delivered from ReadyForQuery until the next message, and the rest of the failed input arrives after ReadyForQuery.

**Fix.** Only a message that can start a transaction suspends the delivery.

**Cost.** None.

**Test.** `sim.TestListenerReceivesAfterMessagesThatStartNoTransaction`.
