# Failovers waited for unreachable witnesses

Seen in a run on separate machines, and reproduced by an independent tester (a model). The machines of both controllers and of one
node lost their network. A third controller sealed the node, but could not recover it: revoking the witness set needs one old witness or
every node.

**Fix.** `--witness` is off by default, so no set exists ([reasons and cost](../log-and-files/stale-reads-through-witnesses.md)). A default for
`--witness-timeout` was rejected, because it trades the wait for stale reads.

A node that was started by hand and has exited counts as silent too, unless another process on its machine confirms the exit.

Test: `TestControllersWithoutWitnessesRemoveStoredSetAndNeverBlockFailover`.
`TestKnownBugFailoverWaitsForUnresponsiveWitnesses` shows the wait with `--witness`.
