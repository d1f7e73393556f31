# A notification could precede that of an earlier lock holder

Suspected by an independent tester (a model) from reading, and reproduced in the simulator. A request updated a counter on another node and notified. The holder of that row notified and committed first, but a listener got the two in the other order.

**Cause.** A timestamp orders the notifications of one batch. The request took it while its counter update was still buffered, and so before the holder took its own.

**Fix.** The buffered locks are acquired first, as for `nextval`.

**Cost.** A round trip for a notifying request that has a buffered counter update or a predicted lock.

**Test.** `sim.TestNotificationFollowsThatOfHolderOfBufferedLock`.
