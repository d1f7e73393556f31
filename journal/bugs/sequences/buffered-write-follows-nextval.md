# A sequence value preceded those of the earlier holder of a lock

Found by an independent tester (a model). An event "held" got a lower ID than the "released" that it had waited for. The duplicates are
insert-wait-keeps-earlier-sequence-values and predicted-row-lock-reorders-serial-values.

**Cause.** `nextval` took a lock for granted that was only buffered or predicted. And the locks of inserts and counter updates did not make a statement give up its
surplus values.

**Fix.** An ordered sequence first runs the buffered locking reads and deltas. A buffered insert stays buffered, but fails the speculation if its key was deleted since
the transaction began, or is being deleted. A counter update, and an insert that meets such a deletion, discard the surplus.

**Rejected.** Running buffered inserts too, which would cost a loop of inserts a round trip each. Predicting no locks, which would limit a hot row to one transaction per
round trip also without a sequence.

**Cost.** One round trip for `nextval` after a buffered counter update or a predicted lock. A loop of counter updates and `nextval` asks the allocator in each iteration.
`CACHE 2` avoids both.

**Test.** `sim.TestSequenceValueFollowsHolderOfWrittenKey`.
