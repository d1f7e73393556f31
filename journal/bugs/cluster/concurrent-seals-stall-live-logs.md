# Concurrent seals stall the logs of live nodes

Found by CI: `TestScalingAndNodeFailuresKeepConnections` found a partition's owner not serving. With ten copies of the test at once on 32 cores, 6 of 40 runs
failed, against 0 of 20 at e172df4.

**Cause.** Each seal [lists its log](../log-and-files/lost-slots-taken-for-log-end.md) with 128 requests. A scale-in seals several nodes at once, and their listings saturated
the store, so live logs stalled for over 600 ms. A build without the listing used a quarter less CPU time in that test. The first guess, a new rule of the failure
detector, was wrong: a trace showed only stalled logs.

**Fix.** All seals of a controller share 64 concurrent listings. Then 0 of 40 runs failed; with 128, 1 of 30. The test is unchanged. Skipping the listing for drained nodes
was rejected, because their last slots hold their releases.

**Cost.** One more storage round in a failover, and two for each further node that is sealed at the same time.

**Test.** `TestConcurrentSealsShareABoundOnListings`. It counts per controller: a count over all processes failed once in about 160 runs, when a second process
sent 64 listings too, as a standby does that takes over.
