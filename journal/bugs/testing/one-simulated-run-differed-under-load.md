# One simulated run differed from its repetition on a loaded machine

`sim.TestSeedFixesTheRun` failed once, at 7673abd6 and a load average of 150: the first run of seed 2 had another fingerprint than the second. Neither run violated a check.
It did not recur in 52 runs of that seed on the same commit, at a load average of 100, which all passed.

**A wrong guess.** `sync.Mutex` enters its starvation mode after 1 ms of real time, which could reorder goroutines. Builds with that threshold at -1 and at 10^18 ns both gave the second run's fingerprint.

**Cause.** The runtime has a local run queue of 256 goroutines and a global one, which takes its overflow and every goroutine that yields, and returns at most 128 at a time.
A goroutine outside the simulation, such as the scavenger, wakes in real time and takes an entry. That changes which goroutines cross either boundary, and so their order.
With 50 goroutines that sleep for 1 ms of real time beside it, seed 2 gave three different fingerprints in three runs. Which goroutine woke in the original failure is not known.

**Fix.** In the build of `scripts/build-simulator`, goroutines join only the global queue, so their order is that of their arrival whatever stands between them. A mutex no longer reads real time either.
Every seed has another schedule than before.

**Test.** `sim.TestSeedFixesTheRunBesideRealTimers`, in that build. It failed 3 of 3 runs without the fix.
