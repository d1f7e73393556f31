# Freshness proofs under a contended lock

## Problem

An interactive transaction holds its lock during every storage wait. Besides the commit there are three, all freshness proofs: at the first contact with each node, at the first read
from a node without locks after a lock request (I16), and in [every statement under an advisory lock](bug-k6-two-sessions-in-one-critical-section.md).
`spate.provisional_reads` skipped none of them, so it gained nothing for advisory locks and little across nodes.

## Change

With that setting, a transaction that holds a lock leaves these proofs to its commit. Its replies still wait for the lease.

Transactions/s of `benchmarks/contention/interactive-locks` with 16 clients, on a busy machine with 10 to 30 ms of storage latency; one run of 3 s each. On four nodes each table and index has another owner.

| Script | Nodes | Default | Provisional, before | Provisional, after |
|---|---|---|---|---|
| `advisory` | 1 | 10 | 10 | 418 |
| `advisory_with_timeout` | 1 | 10 | 10 | 406 |
| `row` | 1 | 34 | 195 | 411 |
| `row_and_read` | 1 | 36 | 201 | 424 |
| `advisory` | 4 | 7 | 8 | 31 |
| `advisory_with_timeout` | 4 | 7 | 7 | 31 |
| `row` | 4 | 16 | 26 | 366 |
| `row_and_read` | 4 | 12 | 11 | 31 |

## Not built

- By default a lock still takes two to four storage rounds to pass on, unless it is a row lock on one node. Proving an advisory lock only at its grant and its commit would save one round per statement,
  but a holder on a sealed node would again run statements beside its successor.
- A provisional reader on several nodes waits for the previous holder's outcome, which is the 31/s above. It needs to know only that this holder has *prepared* everywhere, which would take one more message from each participant.
- tpcb-like waits twice on one node. On several it also waits at the first contact with each further node, even for an insert that reads nothing.
