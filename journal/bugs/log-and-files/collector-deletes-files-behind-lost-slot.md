# The collector deleted live files behind a lost slot

Found by an independent tester (a model). While recovery waited for a lost slot, the partition's only sorted file was deleted. It could not be read after the slot was put back.

**Cause.** The collector took the gap for the end of the log, so it did not mark the files of a later `Acquire`.

**Fix.** It reads a sealed log up to its recorded end, and checks the end of any other against [a listing](one-lost-slot-at-end-of-seal-round.md).

**Cost.** No file is collected until the slot is back.

**Test.** `TestCollectorDoesNotMarkFromALogWithAGap`.
