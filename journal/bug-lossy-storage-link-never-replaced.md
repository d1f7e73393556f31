# A node whose path to storage loses packets is never replaced

Open. Found by an independent tester (a model). With 25% loss between one node and storage, nothing was decided in 40 s, and its clients waited up to 4.2 s.

**Cause** (read, not traced). `observeDelays` samples a log's delay only when it has just advanced, when its oldest write is young. `diagnoseStall` needs one stall
without later slots, and each stall that ends extends its timeout.

No fix has been attempted. Sampling during stalls must not blame a node for a slow prefix or server of its head, which no seal would repair.

**Test.** `TestKnownBugNodeWithRepeatedStallsIsNeverReplaced`.
