# A simulated run depended on the addresses of timer channels

**Found by** CI at 3f786d7d: the two runs of seed 4 in `sim.TestSeedFixesTheRun` had different fingerprints. That was after [the repair of the run queue](one-simulated-run-differed-under-load.md). No run violated a check.

**Search.** With a varying number of allocations before each run, 3 of 96 runs of that seed differed. A trace of network writes and storage requests first differed in the order of simultaneous hedges.
A trace of the runtime's random draws differed earlier: a `select` had to add its ticker to the timer heap again in one run, and found it still there in the other. That additional draw shifted all later ones.
Wrong guesses were the heap size in a node's heartbeat, which only the status shows, and maps with pointer keys.

**Cause.** A `select` that blocks starts the timers of its channels in lock order, which is the order of their addresses. That decides which of two simultaneous timers fires first, and the layout of the timer heap, from whose ends
stopped timers are removed. Addresses vary with whatever else has allocated or freed memory. The `select` that first changed the layout in seed 4 was not identified.

**Fix.** In the build of `scripts/build-simulator`, a `select` starts its timers in poll order, which the seed fixes. Every seed has another schedule than before.
With a randomly fragmented heap before each of three runs of seeds 1 to 30, seed 4 differed without the fix, and none with it.

**Test.** `sim.TestSeedFixesTheRunWithSimultaneousTimers`, in that build. It failed 10 of 10 runs without the fix.
