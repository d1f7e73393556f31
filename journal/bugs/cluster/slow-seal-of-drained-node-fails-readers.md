# READ ONLY DEFERRABLE gets 40001 while a drained node is sealed on slow storage

Found by an independent tester (a model), in a scale-in from three nodes to one at a storage latency of 120 ms and 300 ms; 10 to 30 ms passed. Writers and plain `READ ONLY` transactions continued.
Another tester saw it once at 10 to 30 ms, during a seal of 2 s on a busy machine. `pg_export_snapshot()` fails too. The detail, "a partition had no reachable owner", is misleading. 0.5.0 has the same bug.

**Cause.** A clock round asks only live nodes, and is verified once each missing node is recovered. A drained node is sealed and recovered like a failed one, which takes about 15 storage round trips.
The reader waits 1.5 s.

**Attempt.** Asking sealed nodes for their clocks too, which `spec/clock_round.pml` permits. The test still got 40001: a node stops once it learns of its seal, which is before its recovery.

**Not tried.** Omitting a drained node from the round, or recording its clock before the seal. It can still commit until the seal takes effect: as a coordinator, or for a range that has reached it late.
Only its recovered log bounds those timestamps, so either change could give a snapshot that lacks an acknowledged commit. A safe fix needs a step in which the node stops committing and reports
its last timestamp, and a model with coordinators.

**Open.** `sim.TestKnownBugDeferrableReaderFailsDuringSlowSealOfDrainedNode`.
