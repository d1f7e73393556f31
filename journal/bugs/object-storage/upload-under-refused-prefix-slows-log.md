# An upload under one refused prefix slowed every commit of its node

`TestOneRefusedPrefixStallsNoLog` failed once in CI, with a commit of 208 ms in virtual time. In 600 further runs the longest took 191 ms.

**Cause.** The log bypassed the prefix, but a file whose name fell under it was retried every 0.7 s. Each refusal lengthened the slot interval by up to 15 ms, as if the whole store were at its rate limit, and that decays in 10 s.
So one waiting upload settled the interval near 200 ms. The test met that only if a flush chose the prefix early.

**Fix.** While a single prefix is refused, each request counts once. Once two have been within 10 s, every refusal counts, as before. No commit of 120 further runs took over 90 ms.

**Failed attempt.** Counting a request's first three refusals left commits of 153 ms, since the log's own entry under that prefix is refused three times in each lap.

**Cost.** None was measured. A limit of the whole store refuses several prefixes.

**Test.** `sim.TestUploadsUnderARefusedPrefixDoNotSlowTheLog`.
