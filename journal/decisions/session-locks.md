# A session-level advisory lock is a stored grant with a holder, and fences commits

Subject: Locks and commits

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

## First version

The last (`internal/sql/advisory`). The proxy sends the session's locks with each request, as it does `currval`.
Changes are provisional until a reply is sent, so a retried statement counts a lock once.

Watching alone leaves a window of up to 200 ms in which both sessions believe that they have the lock. So a commit
takes a shared lock on a fence key, and then checks that the holder still has a key that only it knows. The next
holder waits for the fence key. The three keys differ only in their index, so a split cannot separate them.

An open transaction keeps every version after its snapshot. The holder therefore restarts its snapshot at each check.

Deadlock detection follows transactions, and does not know that a holder and a waiting transaction are one session.
A session that would wait for itself gets 0A000; a cycle between sessions waits for `lock_timeout`.

## Decision: the first and the last option together

The first version ended a connection whenever the autoscaler moved the system partition or removed the holder's node, and
12 permutations of `lock-update-delete` hung. Locking again after a move is not enough: a waiter gets there first, and
cannot tell a move from a release.

So the lock is an entry in a stored row, and the holder's transaction only shows that its session is alive. Waiters queue
on the holder's key, which keeps waits free of polling and visible to deadlock probes. A waiter that gets the key and still
finds the grant marks it; the holder, which the proxy starts again on any node, clears the mark; a mark older than 5 s deletes
the grant. There are no heartbeats, and a clock decides only when a grant expires. The fence is now one shared read of that row.

| Cost | Before | Now |
|---|---|---|
| Lock | One storage round, no write | One round, one write |
| Unlock | A message | One round |
| Transaction-level lock | One call | Two calls; three for `try` |
| Locks of a failed proxy | Free at once | Free after 5 s |

Two kinds of edge complete the waits-for graph (`kv.WaitTracker`). A transaction waits for the child that takes a lock on its
behalf, which is on the same node. A holder waits for its session's transaction, which may be on any node: while a request of
such a session runs, its node tells the owners of the holders' keys every 50 ms. Repetition makes lost and reordered messages
harmless, and a short request sends none. Broadcasting each probe to every node was rejected for its cost on large clusters.

Wrong guess: a test expected the later `BEGIN` to be the victim. A transaction that has touched no key is replaced when its first
key is elsewhere, and so becomes the younger one.
