# A compaction filled the store again and again

Found by an independent tester (a model). It broke the first fix of [a store that stays full](canceled-load-keeps-store-full.md): after four updates of all 80 MiB of rows in a store of 400 MiB, 20 to 30% of small writes committed three minutes later. In 0.5.0 none did.

**Cause.** Only a compaction removes superseded rows, and it needs space first. That fix canceled it when the store became full; the collector deleted its output, and it started again.

**Fix.** Compactions may use 192 MiB of the reserve. One that still does not fit waits for 10 minutes, or 10 s if it is small.

**Rejected.** The same reserve as for checkpoints: a compaction that exhausted it could not release its own files. A back-off alone makes the outages rarer, but never frees the space.

**Cost.** The writes that precede a deletion are sure of only 64 MiB.

**Test.** `sim.TestCompactionUsesReserveAndNeverWaitsForSpace`, `s3server.TestFullDiskAcceptsPutsIntoHalfOfItsReserve`.
