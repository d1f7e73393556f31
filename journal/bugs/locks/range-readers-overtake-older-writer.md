# Retried range readers starved an older writer

Found by an independent tester (a model). The oldest transaction waited to write into a range that 16 retries had locked, each of which then waited for it.
The victims locked the range again ahead of the writer, and none of the 17 committed in 20 s. With two partitions on one node, 6 retries sufficed.

**Cause.** A queued writer's span has no end, so the interval tree never returned it, and only the eight readers nearest in age queued behind it.
Also, a reader with any range lock in the index ignored all waiters, and a scan takes one lock per partition.

**Fix.** The tree stores the writer's span with an end. A reader ignores a queued writer only if it has a lock, on a range or on the row, for which
that writer may be waiting. All commit, the oldest after 0.6 s. `ranges.txt` expected the second cause, and now has a reader that the writer does wait for.

**Cost.** A locking scan can wait behind an older writer at any of its partitions, as it already did at the first one on each node.

**Test.** `locktable.TestScripts/queued_writer.txt`.
