# Reads that lock although they ask for no lock

Subject: Locks and commits

## Problem

An ORM reads a row, and updates it in a later statement. With 8 clients on one row, 34 such transactions committed in a second and 217 failed. A client's retry was a
new, young transaction, so a slow client never succeeded. The server's own retries took shared locks, and deadlocked on the upgrade.

## Options

| Option | Why not |
|---|---|
| Lock every row that a transaction reads | Readers would block writers. |
| Learn by key | A page that only shows the row would queue with its buyers. |
| Learn by plan step, from any conflict | One change of a price conflicts with every buyer in flight, and they would lock that row exclusively from then on. |
| Learn by plan step, from conflicts on rows that the transaction has locked since; unlearn when the lock is not followed by a write of a column that was read | Chosen. |

A plain `SELECT` never waits in PostgreSQL, and a program with two connections in one thread relies on that. So the read stays validated, which makes its lock optional:
it is dropped when its holder has been idle for 1 s, and skipped when the blocker has.

Retries lock from the second conflict, not the first, for the reason in the third row. The proxy passes a failed transaction's age, conflict count and updated indexes to
the connection's next transaction. If that is another transaction, it only takes a few needless locks.

## Provisional reads

Queueing removes the failures, not the storage round: a reply must not show a row that can still be lost. The setting `spate.provisional_reads` gives that up.
`TestInteractiveReadThenUpdateQueues`, 8 clients, one second of virtual time, round trips of about 2.2 ms:

| | Commits | Failures |
|---|---|---|
| `bd62fbc` | 34 | 217 |
| Retries keep their age and take update locks | 36 | 64 |
| Also learned locks | 36 | 0 |
| Provisional reads without learned locks | 77 | 136 |
| Provisional reads with them | 102 | 0 |

The last rate is that of the client's and the proxy's round trips. The setting is off, because a client could act on a value that never existed. Making `ROLLBACK` wait
too was considered; a client that ignores its result gains nothing from that.
