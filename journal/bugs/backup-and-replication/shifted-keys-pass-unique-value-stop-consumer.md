# Shifted primary keys that pass a unique value on stop a consumer

Found by an independent tester (a model). The subscriber of 0.5.0 ends equal to the publisher in this case.

**Symptom.** Under `publish = 'insert, update'`, rows move from the keys 1 and 2 to 2 and 3, a new row takes 1, and the second row takes the unique value that the first has released. A PostgreSQL
subscriber stops with `update_exists`.

**Cause.** The updates form a cycle with one edge of the primary key and one of the unique index. `omitCycles` sees only cycles of primary keys, and `sortTopologically` breaks this one arbitrarily.
The random test omits such transactions (`hasValidOrder`), while the known issue named only pure exchanges.

**Failed attempt.** If the order had a cycle, the stream planned the table again, with each chain of keys whose first key had a new row and whose last key had been free sent as in 0.5.0: updates in place, and an insert at the last key.
It kept that plan only if it had no cycle. The find and the random test passed. Three PostgreSQL subscribers then followed the transaction, in which `a` and `b` move and `c` is new:

| Subscriber | Updates of keys | Updates in place, and 0.5.0 |
|---|---|---|
| The same schema and rows | Stops with an error | Equal to the publisher |
| No unique index, and a column of its own | Each row keeps its value | `c` has the value of `a`, `a` that of `b`, and `b` none |
| `copy_data = false`, so it lacks `a` and `b` | Gets `c` | Gets `b`, and never `c` |

The insert of `c` becomes an update, which a subscriber without that key skips. So the attempt turned a visible stop into a silent loss for other consumers, as [an earlier one](exchange-sends-unpublished-delete.md) had, and was not kept.

**Open.** With one update for each row, either order violates an index of the consumer, as with [an exchange of unique values](stream-without-deletes-misorders-unique-updates.md).
Two updates would need [a row that never existed](key-exchange-streams-row-that-never-existed.md). The stream cannot know a consumer's indexes or rows.

**Test.** `sim.TestKnownBugStreamWithoutDeletesCannotOrderMixedCycle`.
