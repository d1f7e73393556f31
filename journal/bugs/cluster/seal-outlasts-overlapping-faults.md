# A seal outlasted overlapping faults

**Found by** an independent tester (a model), in one of 2,000 seeds of `TestGeneratedSQL` (820058). It was not reproduced on real processes.

**Symptom.** Among other faults, all nodes and a controller ended within 1 s. Two seals began together; one took 3.6 s and the other 10.8 s.
A client got 40001 in 100 attempts after the last fault had ended. The seal then finished without intervention.

**Cause.** The simulator. The controller's link lost 20% of its packets until 6.5 s into the seal. Two of the seal's GETs, one after the other, each waited 4.3 s for retransmissions.
Hedges answered both earlier, but the simulated link ignored the cancellation of the first attempt, for which the call waits. The real client ends that attempt at once.

**Fix.** A read on a degraded link ends with its context (`TestReadOnDegradedLinkEndsWithItsContext`). With that change from the start of the seal on, the same run sealed the node in 6.1 s, before the loss ended, and passed.

**Wrong guess.** A request that waited for `unsizedAttemptTimeout`.
