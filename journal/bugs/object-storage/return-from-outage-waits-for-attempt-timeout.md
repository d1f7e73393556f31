# Logs stayed stalled after an outage that lost requests

Found by an independent tester (a model). After 35 s without answers, nothing committed for another 16 s, and all nodes were sealed.

**Cause.** The attempt timeout doubled with each loss, so the last lost attempt could last as long as the outage.

**Fix.** From the third attempt on, attempts with the first timeout run one after another beside the long one. The outage does not count as a [stall of the nodes](full-store-seals-all-nodes.md).

**Rejected.** With a cap on the timeout, a store that is slower than the cap would complete nothing.

**Cost.** A request that has timed out twice has two copies in flight.

**Test.** `TestRequestEndsSoonAfterAnOutageThatLosesAttempts`.
