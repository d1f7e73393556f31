# The request of a killed client with a large pipeline was not cancelled

Found by an independent tester (a model). A client that was killed during an `executemany` of 20 MB still held its row lock after 20 s.

**Cause.** The proxy probed only a socket that had hung up. The FIN waited behind input that the proxy does not read during a request.

**Fix.** A socket whose unread input is at least 16 KiB and has not changed for a second is probed too. The probe gets the reset.

A second tester found that lib/pq fails at that message during `COPY` (presence-probe-breaks-lib-pq-copy). So a `COPY` is probed only after a hang-up, as before
(`e2e.TestStalledCopyGetsNoProbe`). A notice would be accepted, but clients print it.

**Open.** So a killed client whose `COPY` is stalled keeps its locks until that continues (`e2e.TestKnownBugClosedSocketWithUnsentCopyKeepsLocks`).

**Cost.** A live client in that state receives a ParameterStatus twice per second.

**Test.** `e2e.TestRequestOfClosedSocketWithUnsentPipelineIsCancelled`.
