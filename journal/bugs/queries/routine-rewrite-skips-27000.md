# A BEFORE trigger received a row that the statement's routines had already changed

Found by an independent tester (a model). A `DELETE` whose trigger returned NULL succeeded although a routine had changed the row, so the trigger
acted on outdated values. A statement also succeeded if a routine had rewritten its row unchanged. PostgreSQL gives `27000` for both.

**Cause.** The check compared the locked row with the stored one, and ran only before the write.

**Fix.** While an `UPDATE`, `DELETE`, `MERGE` or referential action can call a volatile routine, the keys of the rows that routines change in
its table are recorded, as for `FOR UPDATE`. They are checked before the first trigger and before the write. `AFTER` triggers record nothing.

**Cost.** Memory for one key per such row, until the statement ends. The test store's savepoints now increase without a write, as the real ones do.

**Test.** The last section of `testdata/change_order.sql`, with outcomes recorded from PostgreSQL.
