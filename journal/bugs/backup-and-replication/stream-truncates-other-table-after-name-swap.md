# A stream truncated the other table after an exchange of names

Found by an independent tester (a model), in the fix of [stream-sends-write-after-rename-under-old-name](stream-sends-write-after-rename-under-old-name.md). After `TRUNCATE prices` and an exchange of names with `staging`, in one transaction, the subscriber emptied `staging`. A plain rename stopped it. Release 0.5.0 has the bug.

**Cause.** Only a write of rows recorded the table's definition at a rename, so `TRUNCATE` was sent under the final name.

**Fix.** A change of the name or schema of a table that the transaction has truncated records the definition too. A change of columns does not, since that would refuse a later insert without need.

A rewrite alone keeps the final names: PostgreSQL sends nothing for it, so a consumer may have migrated first. Its rows then reached the other table of a consumer that exchanged the names afterwards,
and the earlier name would do that to one that has migrated first. No name is right for both, so the commit gives 0A000 if the rewrite has changed a value and the other table still exists.
A new primary key [sends nothing](rewrite-ends-stream-without-truncate.md), so indexing a loaded table and exchanging it stays possible.

**Cost.** A rename decodes the committed table, if the database has a publication. A rewrite of a published table compares texts until one differs.

**Tests.** `TestStreamTruncatesATableUnderItsNameAtThatTime`, `TestRewrittenTableCannotTakeTheNameOfAnother`.
