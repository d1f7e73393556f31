# One lost slot of the ring dropped every later commit

Found by an independent tester (a model). The store undid both writes of the slot 7 after the last count that the controller knew, and all processes crashed. The cluster came up
healthy with 6 of 20 acknowledged rows. It is [one-lost-slot-at-end-of-seal-round](one-lost-slot-at-end-of-seal-round.md) again, in the ring that replaced that log.

**Cause.** A scan read the ring in rounds, and stopped once it had read the position at the end of the chain. If that was among the last of a round, it had read no later header,
and only those count the lost slot. With k slots in flight, the last k positions of each round were blind. The collector's and the history's reads of a live log used the same scan.

**Fix.** A scan without a known end reads all 48 positions, in one round. A reader of a live log still scans again before it reports a loss, because the slot may have been stored
after its position was read. If a later header names the lost slot as archived, the slot now comes from its segment.

**Rejected.** Reading one window beyond the end finds one lost slot, but not 24 consecutive ones.

**Cost.** 144 GETs for each seal or read of a live log, where a short tail took about 70.

**Test.** `wal.TestUndoneSlotAtAnyDistanceFromTheKnownCountIsRepairedOrReported` tries 32 positions, with one and with five slots in flight, and without a head.
