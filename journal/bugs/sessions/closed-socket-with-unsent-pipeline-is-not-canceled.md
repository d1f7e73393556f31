# The request of a killed client with a large pipeline was not cancelled

Found by an independent tester (a model). A client that was killed during an `executemany` of 20 MB still held its row lock after 20 s.

**Cause.** The proxy probed only a socket that had hung up. The FIN waited behind input that the proxy does not read during a request.

**Fix.** A socket whose unread input is at least 16 KiB and has not changed for a second is probed too. The probe gets the reset.

A second tester found that lib/pq fails at that message during `COPY` (presence-probe-breaks-lib-pq-copy). So a `COPY` gets it only after a hang-up (`e2e.TestStalledCopyGetsNoProbe`).
That left the locks of a killed client whose `COPY` was stalled. Every driver accepts a notice during `COPY`, but some print it, so such a `COPY` gets one of level `DEBUG` after 5 s, and then every 30 s
(`e2e.TestCopyOfClosedSocketWithUnsentInputIsCancelled`). Urgent TCP data would be invisible, but not through every load balancer.

**Cost.** A live client in that state receives a ParameterStatus twice per second.

**Test.** `e2e.TestRequestOfClosedSocketWithUnsentPipelineIsCancelled`.
