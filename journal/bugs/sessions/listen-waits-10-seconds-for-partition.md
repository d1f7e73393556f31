# LISTEN waited 10 s for an unavailable partition

Found by an independent tester (a model). Every other request waits 2 s.

**Cause.** One timeout covered both an unavailable partition and the dispatch of a backlog.

**Fix.** It fails after 2 s unless the owner of the notifications responds.

**Cost.** None.

**Test.** `sim.TestListenWaitsTwoSecondsForItsPartition`.
