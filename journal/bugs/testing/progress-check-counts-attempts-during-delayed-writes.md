# The check of progress counts attempts while a storage fault still acts

Found by a developer (a model). Seed 53 of `TestGeneratedSQL -features references`, on an unreleased revision, failed with "100 attempts without a fault got 40001". It is a mistake of the checker.

**Cause.** `degradeRequests` delays a request by up to 3 s. Ending the fault removes its hook, but does not wait for the requests that it is delaying, and the check counts from then on. In that run the faults ended at 22.16 s,
and the last delayed log write at 24.79 s. Two seals were among those writes, and clients used up their attempts on quick refusals. With a higher limit, the same run sealed both nodes by 24.19 s, needed at most 130 attempts, and passed every check.

**Open.** The end of that fault should wait for its delayed requests, which keeps the limit as it is. That changes the timing of every seed, and was not done. A seed fixes the run only for one revision,
so another seed can fail in this way after any change.

**Test.** None: the seed passes on later revisions.
