# One lost object stopped the recovery of a log that had a write during its seal

A known limit of [the ring](../../decisions/quorum-ring.md), recorded by a developer (a model). A writer filled one entry after the sealer had sealed the other two. The log then ended with that unacknowledged slot, and the loss of its only copy stopped the recovery.

**Cause.** The sealer copied a single slot only into entries that were still open.

**Fix.** Once every position is decided, it also copies such a slot into the sealed entries that hold an earlier one. `spec/ring.pml` came first; its variant `NO_COPY_AFTER_SEAL` is the old protocol.

**Rejected.** Copying while an entry is open: beside a clone, two sealers could then choose different versions, and a late copy would change a result that the other has returned. Omitting a slot with one copy:
it may be an acknowledged one that has lost the other.

**Cost.** One more round of two PUTs, in a seal that has lost that race.

**Test.** `wal.TestSlotWrittenDuringSealSurvivesTheLossOfAnyEntry`.
