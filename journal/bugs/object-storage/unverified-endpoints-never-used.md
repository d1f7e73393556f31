# A process never used its other endpoints once its only verified one had died

Found by an independent tester (a model). Processes with their own list of two endpoints started while the second was paused. It resumed, the first was killed, and nothing committed.
A regression from [the verification of endpoints](../operations/node-endpoints-mix-store-and-copy.md).

**Cause.** An endpoint had to find an object that was written through the verified ones after it had answered. None could pass once those were dead.

**Failed attempt.** The process wrote a new object every 0.5 s, and endpoints that found the last one replaced dead ones.
[A copy passed that test and took commits](../operations/copy-made-during-outage-replaces-store.md), so it was removed.

**Fix.** A process without a recorded endpoint starts only once a majority of its list is verified, so it has at least two. Recorded endpoints need no test.

**What remains.** An unrecorded endpoint that is down from the start of a process until all verified ones have died is not used. It answers as a copy would, so
the process logs `waiting for object storage` until a verified one returns.

**Test.** `TestRecordedEndpointReplacesDeadOne`, `TestUnlistedRecordedEndpointVerifiesTheListedOnes`; `TestKnownBugUnverifiedEndpointReplacesNoDeadOne`.
