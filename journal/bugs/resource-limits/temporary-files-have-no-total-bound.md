# The temporary files of a node had no bound in sum

Suspected by an independent tester (a model), and confirmed in a unit test.

**Cause.** Each statement with many pending triggers or checks had its own file, of up to 8 GiB and half the free space. Several could nearly fill the disk.
The Kubernetes volumes for these files had no size limit.

**Fix.** Both bounds apply to the sum of a process's files. The volumes have a `sizeLimit` just above that, since Kubernetes enforces it by eviction.

**Cost.** Concurrent statements that need over 8 GiB together get `54000`.

**Test.** `TestFilesOfAllPoolsShareTheirBound` in `internal/base/spill`.
