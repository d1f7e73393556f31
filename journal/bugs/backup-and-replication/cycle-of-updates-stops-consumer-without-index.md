# A cycle of updates stopped a consumer that lacked the unique index

Found by a new random test. The earlier one omitted the transactions that have no valid order, and a reviewer (a model) asked what they do.

**Symptom.** Under `publish = 'insert, update'`, a row takes the primary key of another, and the updates form a cycle through a unique index. A consumer with that index
[must stop](shifted-keys-pass-unique-value-stop-consumer.md). One with only the primary key could stop too, with a duplicate key, so dropping the index did not help.

**Cause.** `sortTopologically` breaks a cycle at an arbitrary edge, which could be that of the primary key.

**Fix.** A second pass moves each row that releases a primary key before the row that takes it. Those edges alone have no cycle, because `omitCycles` has removed the exchanges.
Without a cycle the order is unchanged. The pass takes one more set of the updated keys in memory.

**Test.** `sim.TestUpdatesWithoutValidOrderStopOnlyAConsumerWithTheIndex`. After each of 150 transactions a consumer without the index equals the publisher, and one with it fails exactly if no order is valid.

An independent tester (a model) found the same bug at the same time with a PostgreSQL subscriber, as `mixed-cycle-stops-consumer-without-index`.
