# Retries on held connections kept their priority beyond 8 s

Found by an independent tester (a model). Beside 220 to 400 connections that retried at once, as few as 4% of other clients' requests succeeded after 12 s of overload, against 47% or more before. It showed in 7 of 14 runs.
A regression from [keeping the priority of those retries](shedding-starves-retries-on-held-connections.md), in no release.

**Wrong guess.** That a gap of over 1 s between expiries restarted the 8 s. The longest gap sampled in a trace of the failure was 0.4 s.

**Cause** (traced). The 8 s were measured in the gate, and a sender removes a gate that runs empty. That also happens under overload, while the refused clients are about to retry: three times in 7 s of the traced run.
Each new gate started at zero. This was hidden as long as the first early refusal demoted all retries.

**Fix.** A new gate continues the series of expiries of its predecessor, if the last one is at most 1 s old.

**Cost.** A sender retains the gates that it has removed within that second, until it next removes one. In the first 8 s, such retries still go first, and few first attempts succeed. The spike was not measured again.

**Test.** `credit.TestLastingOverloadIsMeasuredAcrossReplacedGates`.
