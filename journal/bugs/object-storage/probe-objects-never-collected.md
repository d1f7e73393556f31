# Objects under `probe/` were never collected

A lead that a developer (a model) confirmed. Each process start leaves [a marker](../operations/copy-reaches-original-cluster.md) of one byte. A process that is
killed during a test of the store also leaves that test's objects. No data is affected, and no routine listing includes them.

**Cause.** The names are random, and nothing records whether their process still runs.

**Failed attempt.** Deleting a marker by itself. Its process then took the next server that it dialed for one of another store, and could not connect. Deleting the object of a paused process's race would likewise let two creates
succeed, which stops all failovers.

**Fix.** A name starts with the time of its creation, and a sweep deletes those that are 30 days old, and the markers of earlier releases, whose processes have ended at the upgrade. A process that a server refuses
looks for its marker in its own store. Only if it is there are the stores different; otherwise the next dial writes another.

**Cost.** One listing every 10 minutes. A process that is over 30 days old needs storage again to reach a restarted server at an address that it knew at its start. The test objects of a killed process of an earlier release stay.

**Test.** `gc.TestSweepDeletesExpiredProbes`, `datadir.TestProcessThatOutlivesItsMarkerWritesAnother`.
