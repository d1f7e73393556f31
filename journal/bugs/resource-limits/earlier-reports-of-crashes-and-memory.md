# Ruled out: earlier reports of crashes and memory

A developer checked each of these against the current code.

**Built-in functions that ignore a timeout.** 695 calls of the functions and operators on texts, arrays, documents and numbers, with arguments of up to 12 MB and a
`statement_timeout` of 200 ms, each ended within 1.5 s. Only [`similarity`](similarity-ignores-timeout.md) had taken longer. Arguments near the limit of 64 MiB were not tried.

**A node that crashed in an [ORM run](../../decisions/orm-scaling.md) of 1b3e16a.** Its log was not kept. Twelve minutes later, ebbd9036 fixed a panic of the admission scheduler
under overload, which is the likely cause; `TestOnlyReadyQueueIsPausedDuringALongTask` came with it. That entry reports no crash in its later runs. The run itself needs separate machines, and was not repeated.

**GETs per request that rise with [a cache of 4 bytes per row](../../decisions/packed-reads.md).** A node with 192 MiB and 13 million rows served 4,000 random reads per second for 60 s.
It needed a steady 0.96 GETs for each, completed 99.5%, and peaked at 176 MiB. The first run had 1,024 partitions, and two cores for the whole cluster; this one had the
partitions of an ordinary load, and storage had cores of its own. So the rise was not reproduced, and the entry's explanation by saturated cores stands untested.

**A panic under the engine's mutex ends the process.** That is [deliberate](../../decisions/read-only-snapshots.md), and an ordinary failover follows
(`sim.TestPanicUnderEngineMutexEndsProcess`). No input is known that causes one, or a log that crashes its reader.

**Counter updates.** They wait for an overdue flush (`sim.TestCounterUpdateWaitsForOverdueFlush`). The deltas that one commit applies under the latches, and the sample keys in its record,
[have bounds](counter-updates-exceed-log-object-limit.md).
