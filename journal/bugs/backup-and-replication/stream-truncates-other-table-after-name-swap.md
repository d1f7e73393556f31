# A stream truncated the other table after an exchange of names

Found by an independent tester (a model), in the fix of [stream-sends-write-after-rename-under-old-name](stream-sends-write-after-rename-under-old-name.md). After `TRUNCATE prices` and an exchange of names with `staging`, in one transaction, the subscriber emptied `staging`. A plain rename stopped it. Release 0.5.0 has the bug.

**Cause.** Only a write of rows recorded the table's definition at a rename, so `TRUNCATE` was sent under the final name.

**Fix.** A change of the name or schema of a table that the transaction has truncated records the definition too. A change of columns does not, since that would refuse a later insert without need.
A rewrite alone keeps the final names: PostgreSQL sends nothing for it, so a consumer may have migrated first.

**Cost.** A rename decodes the committed table once, if the database has a publication.

**Test.** `TestStreamTruncatesATableUnderItsNameAtThatTime`.

**Open.** So the rows of a rewrite before an exchange of names reach the other table of a consumer that renames afterwards. The earlier name would do that to one that has migrated first.
`TestKnownBugRewriteBeforeANameSwapHasTheFinalName`.
