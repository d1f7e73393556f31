# An overload of 40 ms queries waits for 10 s instead of being refused

Found by an independent tester (a model). At twice the capacity of one core, every request that completed took 9 to 11 s. Queries of 5 ms took 250 ms, and the excess was refused.

**Cause.** A preempted task counts as backlog only during its first 8 ms, so the scheduler keeps starting tasks while hundreds share the core.

**Open.** Count the backlog by time, without letting a few long reports block short requests. No fix was tried: it changes a load policy, which needs the spike measured before and after on a quiet machine.

**Test.** `admission.TestKnownBugLongTasksAreAdmittedWithoutBound`.
