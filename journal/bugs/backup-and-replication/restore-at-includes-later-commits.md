# `spate restore --at` restored transactions that began after that time

Found by an independent tester (a model). With a time 1 ms after a snapshot's printed one, up to five later `DELETE` statements were restored.

**Cause.** The printed time is a lower bound of the snapshot's instant, taken before the logs are read, and `--at` was compared with it.

**Fix.** A snapshot also records an upper bound, and `--at` uses that; for one of 0.5.0, its floor. The printed time itself still selects its snapshot, since it is the only name that a snapshot has.

**Cost.** A time within a snapshot's reading gets the one before.

**Test.** `sim.TestRestoreAtSkipsSnapshotThatWasStillBeingRead`.
