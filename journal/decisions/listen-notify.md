# LISTEN and NOTIFY

Subject: SQL language

River and graphile-worker do not start without them. A notification must be delivered only after its commit is durable, once although the
server reruns transactions, in commit order and through any proxy. Transactions that do not notify must pay nothing.

## Options

Only the last was built, so the others have no measurements.

| Design | Problem |
|---|---|
| The coordinator sends a message after its commit | It can die in between, and no listener learns of the loss |
| One counter row numbers the notifications, as PostgreSQL's global lock does | Interactive transactions would hold it through a log write: about 40 commits/s |
| A mailbox per listening proxy | Every notifier reads the subscriptions, and conflicts with `LISTEN`. A dead proxy's mailbox needs a lease. |
| Proxies scan rows by timestamp | A row can commit long after its timestamp, so no position is ever final |
| **An outbox and a ring** | A second commit before delivery |

A transaction writes its notifications as new keys of the outbox just before its commit. A dispatch locks the head row, moves up to 256 KiB of the
outbox into the next of 1,024 ring slots, and commits. Both are ordinary transactions, so moves, failovers and reruns need no new protocol, and a
proxy's whole state is a position. A slot that holds a later position proves a loss, and the proxy then ends its listeners' connections.

- The outbox key starts with the coordinator's clock, read after a call to the outbox's owner. Without that call, skew could order two
  acknowledged commits wrongly within a batch. Taking the key at `NOTIFY` instead of at the commit would do so without any skew.
- The dispatch lists the outbox in a separate transaction. In its own, each concurrent notifier would invalidate the scan.
- A proxy with listeners keeps one call open, in which the node polls every 5 ms. An empty poll is not confirmed, so it waits for no storage.
  Without listeners, the notifier's node dispatches after 1 s.
- A listening connection keeps a goroutine, and the feed interrupts its read with a deadline. The plan was a second goroutine that writes,
  but `epoll.Conn` has room for one waiter.

The ring keeps the last payloads until they are overwritten, so backups and branches contain them.

## Measurements

See [applications](applications.md).
