# A subscription relays TRUNCATE as deletes

Found by an independent tester (a model). Open. A table is both subscribed and published, and the origin truncates it. With `publish = 'insert, truncate'` the
consumer keeps all rows, and with `'insert, update, delete'` it loses all. Neither gives an error. With both `delete` and `truncate`, or neither, the rows are right,
but a PostgreSQL consumer without a key scans its table for each delete. 0.5.0 does the same.

**Cause.** The subscriber applies `TRUNCATE` by deleting each row, so its log has ordinary deletes.

**Failed attempt.** After the same checks of privileges, the subscriber gave the table new storage in a schema change, without triggers or foreign keys.
Both cases above were then right, as was a transaction with inserts before and after the truncation. Two things were not:

- The subscriber commits many of the publisher's transactions as one, and a stream omits the writes that precede a truncation in its transaction. After a pause of the
  subscription, a consumer without `truncate` silently missed two inserts, an update and a delete that had each committed on their own before the `TRUNCATE`.
- A schema change locks the catalog of its database. An open `CREATE TABLE` of another session stopped the whole subscription for as long as it stayed open, without a
  `last_error`. By the code, the reverse holds too: a transaction of several batches would keep that lock while it waits for the publisher.

**What a fix needs.** The receiver must end a batch before each transaction that truncates, which it learns only after that transaction's first messages. The
subscriber's commit must also run `ddl.CheckPublishedRewrites`, like any other schema change. Only a table with a publication that has exactly one of `delete`
and `truncate` should pay for the lock.

**Test.** `sim.TestKnownBugSubscriptionRelaysTruncateAsDeletes`.
