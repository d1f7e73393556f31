# A seal outlasted overlapping faults (open)

**Found by** an independent tester (a model), in one of 2,000 seeds of `TestGeneratedSQL` (820058). It was not reproduced on real processes, and has no scripted test.

**Symptom.** Among other faults, all nodes and a controller ended within 1 s. Two seals began together; one took 3.6 s and the other 10.8 s.
A client got 40001 in 100 attempts after the last fault had ended. The seal then finished without intervention.

**Cause.** Unknown. An untested guess is a storage request that was sent during a fault and waited for `unsizedAttemptTimeout`, 5 s.
