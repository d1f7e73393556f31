# The entries of a writer that resumed after its log was collected stayed for good

Suspected by an independent tester (a model). The PUTs that a paused node had in flight created entries that were absent when the collector retired the ring. They held unacknowledged records.

**Cause.** Only the retirement of a ring looked at its entries.

**Fix.** A sweep lists the entries, and retires those of removed nodes. The listing grows with every node that has ended, so it is skipped once for each 100,000 entries.

**Rejected.** Tombstones for the absent entries too: every node would leave them, to prevent objects that few nodes leave.

**Cost.** 192 listings every 10 minutes.

**Test.** `gc.TestSweepRetiresEntriesOfResumedWriter`.
