# `spate health` said `ok` while preempted statements waited for 1 s

Found by an independent tester (a model), in the fix for [starved nodes](health-is-ok-while-nodes-are-starved.md). Twenty clients raised the mean latency on a node with one core from 0.08 s to 1 s.

**Cause.** Every statement was admitted at once, and then waited between its quanta. That time counted as `cpu`, which health omits because one long report raises it too.

**Fix.** The wait for the next quantum counts as `admission`. No scheduling decision reads that figure. The case gives `degraded`, and one client gives `ok`.

**Open.** The controller gets the causes only of requests of at least 250 ms, so an overload that delays every request by 200 ms still gives `ok`. This was found by reading.
A fix needs the totals of the shorter requests in the proxies' heartbeats and the controller's history, and was not tried.

**Test.** `admission.TestWaitForNextQuantumCountsAsAdmissionDelay`, `admin.TestKnownBugHealthOmitsQueueDelayOfRequestsBelowSlowThreshold`.
