# A planned move left gaps in a small sequence

Found by an independent tester (a model). Half of the moves of the first partition skipped a `smallserial` value, without any retry.

**Cause.** The release waited for the commit that reserved the value. The allocator then found its tenure ended, and discarded the value.

**Fix.** A call that waits for a reservation holds a lock on the allocator's key, so the move waits until the value is handed out. A move aborts that lock after its grace
period of 150 ms, so slower storage can still cause the gap.

That lock became unnecessary once [the calling node allocated these values](failure-of-other-node-leaves-gap-in-gapless-sequence.md), and is removed.

**Rejected.** Handing the value out after the tenure: the next owner may have reserved lower ones. Returning it to the counter: see [the same gap without a
move](failure-of-other-node-leaves-gap-in-gapless-sequence.md).

**Cost.** One local lock for each such call.

**Test.** `sim.TestPlannedMoveLeavesNoGapInSmallSequence`.
