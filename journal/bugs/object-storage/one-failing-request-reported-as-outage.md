# One failing request was reported as an outage of storage

Found by an independent tester (a model). The proxy refused all transactions although the logs worked.

**Cause.** Any request that had been retried for 2 s made storage unavailable.

**Fix.** It does so only if no request of its operation has been answered for 2 s.

**Cost.** None.

**Test.** `TestOneFailingRequestAmongOthersIsNoOutage`.
