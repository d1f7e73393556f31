# A write that was sent to a paused busy node waited for over 2 s

Partly fixed. Seen at the peak of a full-scale run, where a paused node's partitions were unavailable for 3.6 s, and reproduced by an independent tester (a model): on two busy one-core nodes, a write waited for 2.2 to 2.6 s.

**Cause.** The timeout of an overloaded node is 1.5 s, the seal took 0.2 s, and the recovery 0.3 to 0.6 s. The proxy learned the outcome of a write that it had sent only after all three, and did not count that lookup as waiting.

**Fix.** A request without a record in the sealed log has not committed and never will. The proxy now also asks the controller at the seal, and accepts only that result. If the recovery has not ended after 2 s, the request gets `40001`.
A commit, and a prepare without an outcome, are still reported after the recovery. `spec/commit.pml` has the new lookup.

On a machine with a load average of 60, the recovery took 1.1 and 1.3 s, and the partitions accepted a write after 3.3 s. The write got `40001` after 2.04 and 2.02 s.

**First version.** It ran the request again at the seal. There it counted among the waiters for the failed node, whose number is limited, so in one of [three measured failovers](../../decisions/cost-of-fixes-in-0.6.0.md#the-load-policies),
28 probes got `40001` within 953 ms. That cause was found by reading.

**Rejected.** A shorter timeout: overloaded nodes [were sealed wrongly](../../decisions/failure-detection.md) at 0.6 s, and a starved process cannot be told from a paused one.
A replay from the first suspicion would shorten the outage, but bounds nothing, and was not built.

**Open.** A write still waits for the seal, which comes later than 2 s if recent delays have extended the timeouts or no controller runs. One whose record is in the log waits for the recovery.
`40001` could be false before then. See [the other waits](writer-waits-for-copy-of-unreachable-node.md), and `sim.TestKnownBugWriteSentToFailedNodeWaitsForSeal`.

**Cost.** A write can get `40001` at 2 s where it used to succeed later. A failover reads the last slots of the log once more. There is one new method in the protocol. No policy changed.
The longest gap after a pause was 1.16 to 1.37 s with the first version, against 1.12 and 1.20 s in 0.5.0.

**Test.** `sim.TestWriteSentToPausedNodeDoesNotWaitForItsRecovery`, `sim.TestWriteInSealedLogIsNotRefusedBeforeRecovery`.

**Open.** A write whose commit is in the sealed log still waits for the recovery: `sim.TestKnownBugCommitInSealedLogWaitsForRecovery`.
