# One lost slot dropped every later commit

Found by an independent tester (a model). With the slot 47 after the replay slot deleted, the cluster came up healthy with 40 of 300 acknowledged rows.

**Cause.** `Seal` compared the lowest seal only with the other 47 slots of its round. The collector's read of a log had the same mistake with a shorter reach, and could then delete files that only later slots referred to.

**Fix.** Both list the node's 128 prefixes and read the highest slot with data, whose header says how many slots were durable (`wal/end.go`). The seal's listing runs beside its first round. The collector reads a sealed log up to its recorded end.

**Rejected.** One more round of probes only moves the blind spot.

**Cost.** 128 LIST requests for each seal, and for each log that the collector reads.

**Test.** `TestLegacyGapOfAnyLengthAndPositionIsReported`.
