# The proxy repeated a slot change that followed a suspended portal

Found by an independent tester (a model). A pipeline fetched one row of a 400 kB result, created a slot and lost its node. It ran again and got 42710 for its own slot.

**Cause.** [The earlier fix](server-retry-repeats-slot-and-signal-functions.md) did not announce the effect after a partial reply, assuming that the proxy had flushed it. The proxy buffers
the rows of a suspended portal instead, so its replay point stayed valid.

**Fix.** The node announces the first such effect of each request, unless that has asked for `COPY` input, which the proxy sends only after a flush.

**Rejected.** Announcing it always. The continuation replaces the unread input of `COPY`: with a trigger that signals a session, 1,967 of 2,000 rows were loaded, without an error.

**Cost.** One round trip to the proxy for such an effect after 256 kB of output. The effect waits until the proxy has asked for more output.

**Test.** `sim.TestSignalAfterSuspendedPortalIsNotRepeated`. `sim.TestSignalDuringCopyKeepsAllInput` fails with the rejected fix.
