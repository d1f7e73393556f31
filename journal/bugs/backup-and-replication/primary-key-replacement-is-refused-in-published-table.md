# The replacement of a published table's primary key was refused

Found by an independent tester (a model), in the fix of [stream-sends-write-after-rename-under-old-name](stream-sends-write-after-rename-under-old-name.md). `ADD new_id`, a backfill, two renames and a new primary key gave 0A000 in one transaction. No release had the bug.

**Cause.** The rewrite for the new key counted as a write after a column had taken another's name. But a stream sends `TRUNCATE` and all rows for it, so no earlier write can reach the wrong column.

**Fix.** The write is admitted if the key has other columns and each publication has `truncate` and `insert`. `EarlierWrites.ResendsRows` keeps that form if the transaction restores the old key.
Without those operations the stream would end at the rewrite, so the refusal stays. It also stays for a rewrite that keeps the key.

**Cost.** One optional field in the catalog.

**Test.** `TestStreamResendsATableWhosePrimaryKeyIsReplaced`.
