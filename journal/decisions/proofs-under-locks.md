# Freshness proofs under a contended lock

Subject: Locks and commits

## Problem

An interactive transaction holds its lock during every storage wait. Besides the commit there are three, all freshness proofs: at the first contact with each node, at the first read
from a node without locks after a lock request (I16), and in [every statement under an advisory lock](../bugs/locks/two-sessions-in-one-critical-section.md).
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

## One round by default, and none with provisional reads

Three further changes, each with a switch. None trusts a clock; [lock_handoff.pml](../../spec/lock_handoff.pml) and [prepare_notice.pml](../../spec/prepare_notice.pml) are the models.

- **`ProofsFromVotes`.** I5 needs a proof that began after the transaction, not after its first contact. While a transaction waits for a lock, the earlier holders prepare on the nodes that it
  will use. So a coordinator keeps each node's latest vote, and passes its timestamp on. A node that was reverted to a memory snapshot has not proved that timestamp, which is why it is not a flag.
- **`LockClocks`.** I16 needs no proof. The earlier holders committed at or below the clock of the grant, and a successor commits only above the lease. So a lease that covers that clock is enough.
- **`PrepareNotices`.** A provisional reader on several nodes waited for the previous holder's outcome. It now waits until that one is prepared everywhere, and then validates against the prepared writes. That costs two
  messages per participant, only under contention. A `lock_timeout` no longer makes such a transaction wait for outcomes.

Per second on four nodes, each table and index on another, on a busy machine; one run of 2 or 3 s each. The default has 16 or 32 clients, and provisional reads 32 before and 64 after.
PostgreSQL has 16 clients, READ COMMITTED and a local fsync.

| Script | Default, before | After | Provisional, before | After | PostgreSQL |
|---|---|---|---|---|---|
| `row` | 16 | 31 | 666 | 926 | 1,015 |
| `row_and_read` | 12 | 30 | 32 | 846 | 1,399 |
| A counter update with `RETURNING`, and an insert | 18 | 32 | 552 | 1,036 | 1,425 |
| `advisory` | 7 | 7; 31 with `--witness` | 31 | 799 | 712 |
| `advisory_with_timeout` | 7 | 7 | 31 | 770 | 753 |
| An advisory lock, a sum over 200 to 900 rows, an insert | 7 | 7; 30 with `--witness` | 33 | 226 | 901 |

The switches were not measured one by one. `row` reads only its locked row, so its gain is that of the votes; `row_and_read` needs the lock clock too. Only the notices and the timeout affect the step from 31.

Wrong guess: with 16 clients every provisional script stayed near 330/s, which we took for the cost of the validations. Two changes that save round trips made no visible difference. Each client
waits 35 ms for its commit, so 16 cannot do much more.

## Not built

- **An advisory lock in one round by default.** Each statement proves that the lock's node is unfenced, so a holder with n statements takes n + 1 rounds. A statement could accept a proof of 100 ms ago
  if a successor granted nothing for 150 ms. But with stopped clocks a holder would again run statements beside its successor. A statement that trusts no clock needs a round trip to storage or to the witnesses.
- Passing an advisory lock at the prepare would overlap the grant's proof with the commit: 10/s in place of 7, as on one node.
- The last script reads each row by key, validates it before the reply, and again in the prepare, all under the lock. It was not profiled.
