# One queue rule, with bounded overtaking

Subject: Locks and commits

## Problem

[Generated SQL](../bugs/locks/overtaken-oldest-waiter.md) found livelocks in which younger transactions kept passing the oldest waiter for a row. They had three ways: any lock on the row
put its holder first, `FOR KEY SHARE` ignored the queue, and an exclusive request could take a free row before the first waiter had woken.

## Rule

Of two requests for a key, one precedes if only the other waits for its owner's lock. Otherwise the older precedes. An earlier attempt at this failed because a `DELETE` looked like an
`UPDATE` until it wrote. It now requests the lock of `FOR UPDATE`, as in PostgreSQL, which also ends [a needless deadlock](../bugs/locks/waiting-delete-deadlocks-key-share-holder.md).

| When overtaking ends | Result, by reasoning |
|---|---|
| At once | Each handoff of a hot row waits for a goroutine to wake, and one idle holder of `FOR KEY SHARE` with one `DELETE` blocks all later ones |
| For retries only | Missed clients that [retry on new connections](../bugs/locks/reconnecting-victims-starve-oldest-transaction.md) |
| After 100 ms | The same fault with an idle holder |
| Once the holders that blocked the waiter after 100 ms are gone (kept) | `FOR KEY SHARE` waits only where overtakers alone keep the waiter out |

## Measured

Four nodes on a busy machine, with each table and index on another node; one run of 3 s each. The six scripts of `lock-upgrade` and `wait-under-lock` gave 1,388 to 1,778 transactions/s before,
and 1,380 to 1,868 after. 300 new generated seeds pass. That proves little for a fault of one seed in 1,400, and the three original seeds were not run again; the scripted tests are the evidence.

## Left open

- `NOWAIT` and `SKIP LOCKED` depend only on held locks, so they can still starve a deletion, as in PostgreSQL.
- An `UPDATE` learns only after its lock whether it changes a key. Taking the stronger lock for every assignment to a key column would block the ORMs that assign all columns.
