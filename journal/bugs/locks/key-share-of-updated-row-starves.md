# A retried transaction with shared row locks starved

Found by an independent tester (a model). A transaction read one hot row, locked another with `FOR KEY SHARE` or `FOR SHARE`, and then
inserted. It got `40001` in 40 consecutive attempts.

**Cause.** It failed before its first write, so it counted as a reader, whose retries fix their snapshot. But a lock needs the row's latest
version, which advances the snapshot past a change of the first row.

**Fix.** A transaction that has asked for a shared row lock counts as a writer, so from its third attempt it locks what it reads.

**Cost.** Updates of those rows wait for that attempt. One more field in the retry state.

**Test.** `sim.TestRetriedHolderOfSharedLocksDoesNotStarve`.
