# The batches of a failover were warmed in turn

`TestSuccessorsAreWarmSoonAfterFailover` failed in 6 of 360 runs. A successor began to load its cache when the first batch of ranges arrived, and
the second, a millisecond later, waited for that pass to end. It waits 5 ms before a pass, so they share one. The test passed 450 of 450 runs.
