# Stale reads through witnesses

A known limit of the design in [witness-reads](../../decisions/witness-reads.md), recorded by its author. A controller that is not a witness must
revoke the stored set before a failover. It accepts a machine's report that a witness has exited, and with `--witness-timeout` also
silence. If that machine is a clone, or the witnesses are only suspended, and their clocks have stopped, a sealed node can wake with
them and answer a stale read.

No fix keeps the witnesses: a suspended process with a stopped clock cannot be told from a dead one, so either failovers wait or
clocks are trusted. `--witness` is therefore off by default, and every read proves its freshness with a log slot. A controller without
the flag still revokes a stored set before its first failover.

The cost was measured at `e172df4`, in three alternating runs each. The median interactive request at 500/s rises from 20 to 42 ms. The
worst window of a spike to 30,000/s goes from 77, 48 and 54 ms to 52, 99 and 54 ms.

Tests: `TestControllerIsWitnessOnlyWithFlag`, `TestControllersWithoutWitnessesRemoveStoredSetAndNeverBlockFailover`.
`TestSuspendedWitnessesPermitStaleRead` shows both cases with `--witness`.
