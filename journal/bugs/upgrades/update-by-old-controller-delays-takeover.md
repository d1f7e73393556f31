# An update by the old controller delayed its replacement

Found by reading, after `TestControllerWithoutStandbyAndProxiesYields` had failed once. In one of 6,000 further runs, the takeover took 9.4 s instead of about 5.

**Cause.** A standby whose election lost the compare-and-swap to an ordinary update of the cluster state took itself for deposed, and waited for another challenge
with a timeout of 4 s. That fits the delay, but the rare failure did not repeat with a trace, so it may have another cause.

**Fix.** The standby repeats the election while the term is unchanged.

**Cost.** A controller that resumes from a pause during the election loses its term.

**Test.** `TestUpdateByOldControllerDoesNotDelayTakeover`.
