# One simulated run differed from its repetition on a loaded machine

`sim.TestSeedFixesTheRun` failed once, at 7673abd6 and a load average of 150: the first run of seed 2 had another fingerprint than the second. Neither run violated a check.
It did not recur in 52 runs of that seed on the same commit, at a load average of 100, which all passed.

**A wrong guess.** `sync.Mutex` enters its starvation mode after 1 ms of real time, which could reorder goroutines. Builds with that threshold at -1 and at 10^18 ns both gave the second run's fingerprint.

**Open.** The cause is unknown. A goroutine of the runtime that real time wakes could change which half of a full run queue overflows; that was not tested.
