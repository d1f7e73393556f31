# The failure of the verifier leaves a gap in a small sequence

Found by an independent tester (a model). After a node without partitions was killed, 21 was followed by 23.

**Cause.** That node was the allocator's [verifier](../../decisions/ordered-sequences.md). A value is committed to the counter before the verifier confirms it, and is discarded if that fails.

**Open.** Two remedies were examined, and neither was built, because each can repeat a value. Without the verifier's reply, the allocator cannot tell whether it runs from a memory snapshot whose
original has already handed the value out. So it may neither use the value nor return it to the counter. A further log write proves nothing either, since the original need not have written one.
A gap is the lesser harm.

**Test.** `sim.TestKnownBugLostVerifierLeavesGapInSmallSequence` is expected to show the gap.
