# Deadlock probes multiplied exponentially

Found by an independent tester (a model). With 100 clients transferring between 12 accounts on three nodes, throughput fell
to zero, and an unrelated `UPDATE` still hung 25 s after they had left.

**Cause.** Each probe message began with an empty set of visited transactions, so a probe followed every path of the
waits-for graph instead of every edge. The messages run on the reader of a connection, ahead of operations and outcomes.

**Fix.** A probe has a number, and a node forwards it over each edge once (`probeHistory`). A long wait probes at a quarter
of its age, and at least once a second. Probes also follow every pending call of a coordinator, where they followed only a
single one.

**Rejected.** Deduplicating by the number of the wait misses a cycle that closes after the first probe. A set of visited
transactions in the message still follows every path.

**Cost.** One field of the probe message. A cycle that closes after its youngest member has waited for 4 s is found within 1
s instead of 64 ms.

**Test.** `sim.TestDeadlockProbeVisitsEachTransactionOnce`.
