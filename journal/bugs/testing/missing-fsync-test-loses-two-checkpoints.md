# The control for missing fsyncs could lose two replicas

`TestCheckerDetectsMissingFsync` failed once in CI: after its power cut, a read got "no majority" for 60 s. The test was wrong, and the store right.

**Cause.** The test's disks ignore every fsync of a file, also that of a checkpoint, which is then empty after the power cut. A node writes one after 128 KiB of
journal. Usually all three had, so they founded a new store, and the checker found everything lost. On a busy machine the clients sometimes write just about that much.
If exactly two nodes have written a checkpoint, the store has lost two replicas, and waits for `--trust-disk`.

**Failed attempts.** Over 1,000 runs with delays around the switch of the disks, slow fsyncs and 96 parallel processes did not repeat it. What mattered was the clients' rate.
With their pauses raised to random values below 120 to 250 ms, 1,000 runs gave:

| Nodes without a checkpoint | 0 | 1 | 2 | 3 |
|---|---|---|---|---|
| Runs | 480 | 17 | 32 | 471 |
| Failures, with the same error | 0 | 0 | 32 | 0 |

**Fix.** The control uses segments so large that no checkpoint is written. The checker must now notice a lost end of the journal, where it used to meet an empty store.
`TestPowerLossKeepsAcknowledgedWrites` runs with both sizes, so one of its runs differs from the control only in the fsyncs.
With pauses below 1 to 250 ms, 1,000 of 1,000 runs pass.
