# Shifted primary keys that pass a unique value on stop a consumer

Found by an independent tester (a model). The subscriber of 0.5.0 ends equal to the publisher in this case.

**Symptom.** Under `publish = 'insert, update'`, rows move from the keys 1 and 2 to 2 and 3, a new row takes 1, and the second row takes the unique value that the first has released. A PostgreSQL
subscriber stops with `update_exists`.

**Cause.** The updates form a cycle with one edge of the primary key and one of the unique index. `omitCycles` sees only cycles of primary keys, and `sortTopologically` breaks this one arbitrarily.
The random test omits such transactions (`hasValidOrder`), while the known issue named only pure exchanges.

**Open.** No fix was attempted. With one update for each row, either order violates an index of the consumer, as with [an exchange of unique values](stream-without-deletes-misorders-unique-updates.md).
Updating the row at each key in place is untried.

**Test.** `sim.TestKnownBugStreamWithoutDeletesCannotOrderMixedCycle`.
