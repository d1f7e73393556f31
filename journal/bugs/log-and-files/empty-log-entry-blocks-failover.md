# One empty entry of a log prevented the failover of its node

Found by an independent tester (a model). An entry had lost its contents, at the position that the failure detector probes. Its node was paused, and was never sealed.

**Cause.** `FindSlot` reads the first 9 bytes of each entry, and a store rejects that range of a shorter object. The detector took the error for unreachable storage, and every later probe
asked for the same slot. A new controller's search for the end of that log failed in the same way.

**Fix.** After a rejected range, `FindSlot` reads the entry as a scan does, for which a corrupt entry is lost. Reading every entry whole was tried first, and dropped: a probe of a
busy node would fetch up to 768 KiB just when storage is slow. A flipped bit can therefore still pass for a later slot, which costs one probe.

**Cost.** One more GET for a damaged entry.

**Test.** `wal.TestFindSlotTakesATruncatedEntryForLost`, `sim.TestTruncatedEntriesDoNotKeepAPausedNodeFromBeingSealed`.
