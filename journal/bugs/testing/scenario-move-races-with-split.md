# A scenario's move raced with an automatic split

**Found by** repeated runs of the simulator's tests. `sim.TestQueueOnShardedIndex` failed in its set-up with `partition 16 does not exist`.

**Cause.** The set-up looked up the ID of a partition that it had just filled, and the controller split that partition before the request to move it. The refusal is correct.

**Fix.** `scenario.move` looks the route up again after that error, if its ID has changed. That happened in 29 of 2,400 runs, and all passed. The tests' checks are unchanged.
