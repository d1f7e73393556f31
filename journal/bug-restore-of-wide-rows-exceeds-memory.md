# Wide rows exceed the memory limit of a small node

Found by an independent tester (a model). Partly fixed. A restore of 60 rows of 3.84 MB took 185 to 203 MiB on a node with a limit of 128 MiB.

**Cause.** The restore limited its concurrent transactions by count, and cannot divide a row.

**Fix.** It keeps at most 6 MiB of entries in flight, so such rows are written one at a time. The peak was then 156 MiB (one run).

**Open.** The same rows take 150 MiB as consecutive `INSERT` statements, so the rest lies in the node's write path, which was not profiled.

**Cost.** Less concurrency for wide rows, whatever the size of the cluster. The time was not measured.

**Test.** `TestWideRowsAreImportedOneAtATime`, and `TestKnownBugWideRowsExceedMemoryLimit` for the rest.
