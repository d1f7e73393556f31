# A failed nextval rewound a small sequence

Found by an independent tester (a model), with a history checker under random faults; a regression of [an earlier fix](failure-of-other-node-leaves-gap-in-gapless-sequence.md), which no release had.
A sequence at 4,304 went back to 1, and repeated 234 values.

**Cause.** A `nextval` that has waited for an `ALTER SEQUENCE` releases its lock after the allocation. If that failed, the statement had a block of which it had used nothing. Its return set the counter
to the statement's last value, which was 0 or that of an earlier block.

**Fix.** The value comes from the block itself. A block without a used value is not returned, since the state before it may have been "not yet called". The other two kinds of return already used their block.

**Cost.** Such a failure skips its value, as any failed transaction does.

**Test.** `sim.TestFailedNextvalDoesNotRewindSmallSequence`.
