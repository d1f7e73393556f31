# A scan of wide rows exceeds the memory limit of a small node

Found by an independent tester (a model). On a node with a limit of 128 MiB, one scan of 60 rows of 4 MB raised the peak to 132 to 165 MiB, and three to 184 MiB.
The same bytes in rows of 100 KB stay at 119 MiB.

**Cause.** Not established. [The fix for wide rows](../backup-and-replication/restore-of-wide-rows-exceeds-memory.md) changed only flushes and compactions.

**Failed attempt.** Read-ahead loads one page of each run, however large. Skipping pages above 1 MiB left the peak of eight scans at 188 MiB (one run),
against 195 to 204 MiB (three runs), and was reverted.

**Fix.** It ended when wide values moved from pages to blobs: eight scans peak at 121 to 123 MiB (five runs).

**Test.** `TestScansOfWideRowsStayNearMemoryLimit`.
