# A storage node with a corrupt disk was ready at once

Found by an independent tester (a model). Two nodes returned in turn with damaged bodies and reported that they had caught up. Replacing the third lost all 30 objects.

**Cause.** Readiness counted only known damage. The first scrub ran at 16 MiB/s, and began before the last entries were applied, so it skipped their bodies.

**Fix.** The first scrub of a shard starts once the replica is current, has no rate limit, and readiness waits for it. Serving does not.

**Rejected.** Comparing file sizes passes the reproduction and finds no other damage.

**Cost.** After a start a node reads its whole disk before it is ready.

**Test.** `TestNodeIsReadyOnlyAfterReadingItsBodies`, which flips bytes.
