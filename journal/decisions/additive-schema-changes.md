# Additive schema changes abort no transaction

Subject: Catalog and schema

## Problem

A transaction failed with 40001 if any catalog object that it had used changed before its commit. Under 16 interactive clients,
`ADD COLUMN` aborted 14 checkouts, `CREATE INDEX CONCURRENTLY` 36, and a `GRANT` to another role 13.

## Options

| Option | Why not |
|---|---|
| The change waits for open transactions, and new ones queue, as in PostgreSQL | One idle transaction stalls the sale |
| Transactions on the old version simply commit | One that rewrites a row drops the new column's value, or misses the new index |
| Only completed statements may stay on the old version | Chosen |

A statement that writes is checked against the node's catalog when its result is confirmed. If an additive change came first, only
that statement runs again, before the client has seen it. Earlier statements stay valid: their rows lack the new field, which
reads as its default.

## A wrong guess

The first version assumed that a locking scan waits for open writers, so that a backfill would see their rows. It does not: it
precedes them, and they wait at commit. The test with an open writer then lost an index entry; the test under load passed by luck.
So an online build now waits for earlier writers before its backfill, and any change that scans rows within its own transaction,
such as plain `CREATE INDEX`, still aborts open users of the table.

Sparing those needs a table lock that new writers respect. Catalog dependencies do not tell reads from writes, so such a lock
would also stop every checkout that only checks a foreign key on the table. It was not built.
