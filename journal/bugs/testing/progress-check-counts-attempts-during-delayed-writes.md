# The check of progress counts attempts while a storage fault still acts

Found by a developer (a model). Seed 53 of `TestGeneratedSQL -features references`, on an unreleased revision, failed with "100 attempts without a fault got 40001". It is a mistake of the checker.

**Cause.** `degradeRequests` delays a request by up to 3 s. Ending the fault removes its hook, but does not wait for the requests that it is delaying, and the check counts from then on. In that run the faults ended at 22.16 s,
and the last delayed log write at 24.79 s. Two seals were among those writes, and clients used up their attempts on quick refusals. With a higher limit, the same run sealed both nodes by 24.19 s, needed at most 130 attempts, and passed every check.

**Fix.** The end of that fault waits for its delayed requests. So does the end of `degradeStorage`, whose tail latency of up to 1 s had the same flaw. The limit stays at 100 attempts.

**Test.** `sim.TestNoRequestIsDelayedAfterTheEndOfAStorageFault`.
