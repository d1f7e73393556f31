# The failure of the verifier left a gap in a small sequence

Found by an independent tester (a model). After a node without partitions was killed, 21 was followed by 23.

**Cause.** That node was the allocator's [verifier](../../decisions/ordered-sequences.md). A value was committed to the counter before the verifier confirmed it, and was discarded if that failed.

**Rejected.** Using the unconfirmed value, or returning it to the counter. Without the verifier's reply, the allocator cannot tell whether it runs from a memory snapshot whose
original has already handed the value out. A further log write proves nothing either, since the original need not have written one.

**Fix.** Nothing is reserved ahead for a sequence of under 16,777,216 values, so the allocator had nothing to add. The calling node now updates the counter in a transaction of its own, for all its waiting calls.
No value is ever in another node's memory, so there is no tenure to lose: a move or a failure aborts that transaction, which runs again. This also closes [the rest of the gap at a move](move-leaves-gaps-in-gapless-sequence.md).

A larger sequence at first kept its allocator, and so could still skip a value among its last 16,777,216. Now the next value of the counter decides, inside the transaction that updates it: a reservation ends before those values,
and a direct update is refused above them, as after a cycle. A node goes direct only after the allocator has replied that its reservation is empty, so the order holds across the change.
The allocator no longer delays a move for its extension, which only served to prevent such gaps.

**Cost.** A remote caller holds the counter's lock for a round trip. Near the end of a larger sequence, it asks the allocator first.

**Test.** `sim.TestLossOfAnotherCallerLeavesNoGapNearEndOfSequence`, `sim.TestSequenceKeepsOrderWhereItsAllocationChanges`.
