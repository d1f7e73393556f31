# One client that gave up delayed the retries of a closed loop

Found by CI: `sim.TestClosedLoopIsNotRefusedEarly` failed with requests of 2.0 to 2.7 s. It failed in 3 of 120 runs, and in 2 of 120 of `317a3266`.

**Wrong guess.** That the new limit on long statements had caused it.

**Cause** (traced). The test's list-append clients do not retry. When one of them timed out and sent another request, the proxy took that for a pool, and refused first attempts early for 5 s.
After an early refusal, a gate gave retries only one credit in 16. That also hit the retries that keep their connection, although early refusals spare them, so they timed out three or four times.

**Fix.** An early refusal demotes only the retries that return to a pool. Those that keep their connection lose their priority only after 8 s of overload, as before.
With early refusals forced on throughout, 40 of 40 runs passed, and no request took over 1.4 s. The unchanged test passed 120 times.

**Cost.** For up to 8 s, such retries go before the first attempts of other clients. That bound [did not hold at first](retries-starve-first-attempts.md). The spike was not measured again.

**Test.** `admission.TestSheddingDemotesOnlyRetriesThatReturnTheirConnection`.
