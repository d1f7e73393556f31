# A process never used its other endpoints once its only verified one had died

Found by an independent tester (a model). Processes with their own list of two endpoints started while the second was paused. It resumed, the first was killed, and nothing committed.
A regression from [the verification of endpoints](bug-node-endpoints-mix-store-and-copy.md).

**Cause.** An endpoint had to find an object that was written through the verified ones after it had answered. None could pass once those were dead.

**Fix.** While an endpoint is unverified, the process writes a new object every 0.5 s and keeps the last. If no verified endpoint answers, those that find that object replace them,
and the former ones must pass the test again. So the client still uses one store at a time, and an endpoint that lacks the object ends the process. Each change is logged.

**Rejected.** One object written at the start would accept a backup that is restored at a listed address hours later. Exiting needs a supervisor, and the new process compares nothing.

**Cost.** While an endpoint is unverified, a round takes one PUT, one DELETE and up to two HEADs for each endpoint. A process that ends meanwhile leaves an object of one byte.
A copy passes if it was made after the last such write and answers at a listed address while no verified endpoint does, as it would at a start.

**Test.** `TestUnverifiedEndpointReplacesDeadOne`, `TestCopyMadeAfterTheStartReplacesNoDeadEndpoint`.
