# Objects under `probe/` are never collected (open)

A lead that a developer (a model) confirmed. Each process start leaves [a marker](../operations/copy-reaches-original-cluster.md) of one byte. A process that is
killed during a test of the store also leaves that test's objects. No data is affected, and no routine listing includes them.

**Cause.** The names are random, and nothing records whether their process still runs.

**Why it stays.** Deleting a marker was tried. Its process then takes the next server that it dials for one of another store, and cannot connect. Released versions never
write their marker again, so a collector would cut them off during a rolling upgrade. Deleting the object of a paused process's race would likewise let two creates
succeed, which stops all failovers.

**Remedy.** Delete `probe/` while every process is stopped.

**Test.** `TestKnownBugMarkerObjectIsNeverCollected`.
