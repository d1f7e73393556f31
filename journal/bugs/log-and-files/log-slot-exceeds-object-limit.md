# A storage pause ended a node whose open slot exceeded 256 MiB

Found by an independent tester (a model). 80 commits of 3.75 MiB during a pause of 3 s ended the node with `EntityTooLarge`.

**Cause.** Every record went into the one open slot.

**Fix.** An append that would take the slot past 8 MiB closes it first. The slot gets its clock then, below every later stamp, and waits for a place in the window.

**Rejected.** Dividing a slot when it is written would give the first part a clock above the records of the second, and acknowledge them early.

**Cost.** None.

**Test.** `TestBacklogIsCutIntoBoundedSlots`.
