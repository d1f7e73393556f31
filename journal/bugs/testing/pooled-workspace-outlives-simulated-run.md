# A pooled workspace carried state from one simulated run to the next

**Found by** `sim.TestSeedFixesTheRun` at bd4699f4. Two runs of seed 10 in one process differed by one storage latency, in the last 0.7 s. Later commits hid it.

**Cause.** The simulator collected garbage once between runs, and an element of a `sync.Pool` survives one collection. A read workspace of `lsm` therefore began a run with the
`packedReadCost` of the previous one. That counter decides which read unpacks a block and caches it, and so which blocks a later read misses. The product is correct with any value.
A run in a fresh process was not affected, so a seed that failed after others might not have failed alone.

A trace of every goroutine switch showed a fetch of four blocks in one run and of three in the other. Resetting only that counter made the runs equal.
Wrong guesses were the map in `warmer.descriptors`, which is keyed by pointers, and the process-wide counter of `kv.NewReadSite`.

**Fix.** The simulator collects twice before a run, which empties every pool. Seed 10 passes at bd4699f4 with this change alone.

**Cost.** One more collection for each run.

**Test.** `sim.TestSeedFixesTheRunWithEmptyPools`, in the build of `scripts/build-simulator`.
