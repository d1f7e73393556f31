# A node whose path to storage loses packets was never replaced

Partly fixed: the node is now replaced, but not always within 10 s. Found by an independent tester (a model). With 25% loss between one node and storage, nothing was decided
in 40 s, and its clients waited up to 4.2 s.

**Cause** (traced). The log stalled for 0.2 to 1.4 s about once a second, and its mean delay stayed around 200 ms, below the threshold. `diagnoseStall` needs one stall
without later slots, and each stall that ends extends its timeout.

**Fix.** `liveness/stall_series.go` counts stalls of 300 ms that follow each other within 2 s and a few slots. From the end of the second, the node is an outlier, provided that storage
answers the controller promptly for the stalled slots and the head, and that half of the sentinels write without a stall. The limit on slots spares a busy log, which meets the latency tail of storage often.

In six runs of the tester's script, the drain began after 5.2, 7.3, 7.6, 8.0, 8.1 and 13.1 s; the seal follows 2 s later. In the simulator, with 44% loss per request, the median time
until the seal fell from 16 s (15 seeds) to 10 s (100 seeds, at most 22 s), and no other node was sealed.

**Failed attempt.** Counting only stalls of 600 ms took 10 to 33 s.

**Second fix.** That rule needed two ended stalls and 3 s more, so stalls of 5 s took 15 s. A later stall now counts once it has lasted 1.2 s, and a series whose stalls add up to 3 s is drained at once.
The gain under random loss is within the noise: at 26 to 70% loss per request, 72 of 120 seeds were sealed within 10 s, against 69.

**Open.** Of five late runs that were read, three had one stall of 10 s, with nothing to tell it from the tail of storage, and two had a series that began late. A node that reports late timers is exempt as overloaded;
on a heavily loaded machine, an earlier build of this rule took up to 29 s. Acting on one stall would replace nodes for the tail of storage.

**Cost.** During a series, the sentinels write empty slots, and the controller probes the stalled slot and writes beside the head up to ten times a second.

**Tests.** `TestNodeIsDrainedForRepeatedStallsThatStorageDoesNotExplain`, `TestNodeWithLongRepeatedStallsIsSealedWithin10Seconds`, `TestKnownBugNodeWithOneLongStallIsReplacedLate`.
