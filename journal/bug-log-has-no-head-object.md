# Only the slots record how far a log has advanced

Open; no fix has been tried. Both losses were documented limits, and an independent tester (a model) reproduced the second.

- A compute machine that is reverted to a memory snapshot, with a stopped clock, writes to slot names that were collected, and acknowledges those commits until its
  next heartbeat. `TestKnownBugRevertedNodeWithStoppedClockLosesCommit` shows it.
- If the store loses a log's last slots, and no controller knew of them, recovery takes the gap for the end. `TestKnownBugLostLastSlotsAreTakenForLogEnd` shows it.

A lost last slot leaves the same objects as a crash before its PUT, and a collected name looks like an unused one.

| Design to model | Covers | Estimated cost |
|---|---|---|
| A head object per node, updated with `If-Match` between a slot and its acknowledgement, and marked by the sealer | Both | A second storage round in each commit |
| Fill slots with `If-Match` on placeholders that were created, and checked against the cluster state, in advance | The revert | Twice the PUTs |
