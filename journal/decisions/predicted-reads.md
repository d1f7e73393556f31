# Reads under a contended lock are predicted

Subject: Locks and commits

## Problem

[Commit dependencies](commit-dependencies.md) removed the storage round from a contended row's cycle, but not the calls. `append` and `second_row` of
`benchmarks/contention` read two other nodes under the lock. On loopback that gave 1,300 to 1,600/s, and between machines about 150/s.

## Options

| Option | Verdict |
|---|---|
| Keep the tables on one node | The balancer tries to. It ends where they outgrow a node. |
| Move independent reads before the lock | Needs data flow through PL/pgSQL and across a pipeline, and such a read conflicts with every holder in between. Not built. |
| [Read copies](read-copies.md) | Each write revokes them, and these rows are written all the time |
| Assume the result, and verify it with the prepare | Chosen |

The holders of one lock run on its node, so that node knows what they write. A cache of loaded rows and of those writes predicts what the
owner will return once the earlier prepares have arrived. The read travels like a [speculative write](speculative-operations.md), with its exact expected
result, and takes its locks and dependencies at the owner. The commit protocol is unchanged, and a wrong cache costs only a rerun.

- **A miss** would still cost a round trip under the lock; 5,000 keys would take 12 s to warm (computed). So a holder with waiters rolls back, loads and
  runs again, at most three times. Continuing without the locks to collect all misses was rejected: functions with side effects would run on discarded writes.
- **A load** never replaces a cached row, which a later holder may have written meanwhile.
- **An abort** drops the indexes that the transaction used, before its locks are released. If fewer than four transactions had committed with them, they
  are not cached for 250 ms.
- **Order.** An owner's scheduler can run two prepares of one packet on two cores, so marked prepares wait for the previous one of their coordinator.
  This was reasoned, not measured by itself.

## Result

Commits in one second of virtual time, `go test ./internal/sim -v -run 'UnderContendedLock|WrongPrediction'`, 48 clients, one run of four scripts each.

| | Without predictions | With |
|---|---|---|
| Only the holders write the remote row | 140 to 213 | 1,174 to 1,402 |
| One in 20 transactions writes it from another node | 219 to 444 | 383 to 549 |

pgbench, 64 clients, four nodes on six cores of a busy machine, each message delayed by 1.5 ms, 5 s, one run: `append` 1,229/s and `second_row` 1,464/s,
beside 1,656/s for the control script, which reads no other node.

## Not covered

Interactive transactions, reads that take implicit locks, reverse scans, scans of several shards, and keys that depend on the locked value and that no
earlier holder wrote. The last waste three attempts each.
