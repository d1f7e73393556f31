# A new term seals a healthy node after a storage outage

Found by `TestStorageFailureIsReportedWithinSeconds`, which failed 4 of 1,500 runs, against none at e172df4.

**Cause.** The outage ends the controller's term. If the other logs had recovered before their first heartbeat in the next term, the controller saw one log with a stall
of 28 s and no sign of an outage. That node was only in its retry back-off.

**Fix.** A stall counts from the start of the term at the earliest.

**Cost.** A node that has lost storage is sealed up to 1.2 s later after a takeover.

**Test.** `TestStallBeforeTheTermDoesNotCount` forces the order.
