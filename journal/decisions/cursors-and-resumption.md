# Cursors, and statements with several transactions

Subject: Proxy

## Cursors

A cursor ran at `DECLARE`, and a portal at Execute. So `FOR UPDATE` returned a row that the transaction had since changed, a volatile
function missed later writes, errors came early, and a portal saw writes made after its Bind. Of the answers in
`internal/proxy/testdata/cursors.txt`, 18 differed from PostgreSQL's.

| Option | Why not |
|---|---|
| Refuse volatile cursors after a write | Fetching a locked row and updating it is a common loop, and functions are volatile by default |
| Start every cursor at its first fetch | Later rows are still evaluated early. The cursor would also see later commits of other sessions, and later settings. |
| Suspend every cursor on the node | A round trip per fetch, and a conflict could no longer be retried |

Only a volatile query is suspended, as a coroutine. Any other gives the same rows at any time, so it runs at once and only its error is
deferred. A conflict in the first fetch is retried from the same savepoint. Still evaluated early: `WITH HOLD`, and a portal whose
Execute with a row limit directly follows its Bind, which drivers send for every single-row query.

## `CREATE INDEX CONCURRENTLY`

Its transactions committed without a receipt. After a node's loss the proxy found nothing and ran the statement again, which with `IF NOT
EXISTS` reported success for an invalid unique index.

Returning `40003` would have been correct, but the client's own retry then skips the invalid index, as in PostgreSQL, and scale-in would
fail migrations. Each transaction now commits a resume token as its receipt, and the next node continues from the last one.
`DROP INDEX CONCURRENTLY` and `VACUUM` needed only one transaction, and use the request's.

Sequences and session-level advisory locks also commit on their own. A rerun skips sequence values, repeats a `setval`, or waits for its lost grant to expire.
