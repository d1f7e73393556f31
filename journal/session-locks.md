# A session-level advisory lock is a transaction, with fenced commits

## Problem

golang-migrate, Rails and Flyway take `pg_advisory_lock` and then run several transactions. A session has no node: each
of its transactions runs where its keys are. In PostgreSQL the lock and the transactions die together. Here the lock's
node can fail while the migration continues elsewhere, and a second migrator would apply a step again.

## Options

| Option | Drawback |
|---|---|
| Rows with an owner and a lease | Survives moves and failures, but needs heartbeats that write, expiry by clock, and polling waiters. Not built. |
| The proxy recognizes `SELECT pg_advisory_lock(...)` | Fails in functions and in any other form of the statement |
| A transaction per lock, which the proxy watches | A move or a failure ends the connection |

## Decision

The last (`internal/sql/advisory`). The proxy sends the session's locks with each request, as it does `currval`.
Changes are provisional until a reply is sent, so a retried statement counts a lock once.

Watching alone leaves a window of up to 200 ms in which both sessions believe that they have the lock. So a commit
takes a shared lock on a fence key, and then checks that the holder still has a key that only it knows. The next
holder waits for the fence key. The three keys differ only in their index, so a split cannot separate them.

An open transaction keeps every version after its snapshot. The holder therefore restarts its snapshot at each check.

Deadlock detection follows transactions, and does not know that a holder and a waiting transaction are one session.
A session that would wait for itself gets 0A000; a cycle between sessions waits for `lock_timeout`.
