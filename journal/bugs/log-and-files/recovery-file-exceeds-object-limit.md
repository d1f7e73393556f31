# Recovery failed for good on a row with over 256 MiB of versions

Found by an independent tester (a model). The controller repeated `write sorted file ... EntityTooLarge`, and the node's partitions never returned.

**Cause.** A flush merged all memtables of a partition into one run, in which a key's versions are one entry, and an entry cannot span files. A node's own flush had the same limit under an old snapshot.

**Fix.** A memtable is frozen at 64 MiB, and a run of a flush takes at most that much. Compaction already leaves such runs apart until it can fold them. The log is unchanged, so a cluster that is stuck recovers with this build.

**Rejected.** Folding the versions of an oversized entry would abort the read-only transactions that need them.

**Cost.** A partition with over 64 MiB unflushed gets several runs.

**Test.** `TestFlushDividesTheVersionsOfOneRowAmongFiles`.
