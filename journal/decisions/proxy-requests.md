# One request per Sync

Subject: Proxy

## Problem

Between test machines an exchange costs 30 to 70 µs of CPU and up to 5 ms, and every reply that carries data
waits about 30 ms for a durable slot (I1, I5). Forwarding protocol messages one by one would pay both for
each of Parse, Bind, Execute and Sync.

## Decision

The proxy answers what it can itself, queues the rest as steps, and sends them at `Sync`, `Flush` or a
session command. The node runs the steps and the commit, and returns encoded protocol messages, which the
proxy merges with its own answers by offset. `BEGIN` and `SAVEPOINT` contact no node. A link keeps tables of
statement texts and settings, so a prepared statement travels as a slot number and its `Bind` payload.

Large results and `COPY` are pulled: each partial reply is answered by a continuation. The node commits only
after the continuation that follows its last chunk. Otherwise a stored receipt could complete a result
whose previous chunk was lost with the connection.

## Descriptions

| Option | Cost of the first use on a connection | Result |
|---|---|---|
| Answer Parse from the proxy's cache | none | Stale after a schema change through another proxy. Rejected. |
| Ask a node and confirm | a storage round, about 30 ms | Thousands of connections prepare during a spike, which would show in the worst window's p99. |
| Ask a node; confirm only if the answer differs from the cache | one network round trip | Chosen. |

Every node applies a schema change before it is acknowledged, so only a sealed node that the proxy still
uses can agree with a stale description. Every execution carries the hash of the description and is
confirmed, so that case ends in `0A000`, never in wrong rows.

## What failed

- A transaction began with `kv.Options.Redirect`, and its first key came in a later request
  (`BEGIN; SELECT 1;` and then a write). The redirect could no longer be handed back and became `40001`. The
  node now replaces the unused transaction.
- `INSERT ... RETURNING` sent its row before its unique violation, because the engine checks keys in
  batches. The unsent rows of a failed statement are now dropped.
- `Sync` after the `Execute` of `COPY FROM STDIN` must be ignored, so `COPY` cannot wait in the batch.

The transcripts in `internal/proxy/testdata`, recorded from PostgreSQL 18, found the first two. A random
comparison with it (60 sessions of 70 requests) then found two more: a failed transaction reverts its
settings at once, and a pipeline becomes an implicit block with its second `Execute`.

## Known differences from PostgreSQL

- An invalid parameter value or a changed result type replaces `BindComplete` only if `Execute` follows in the same
  request. Otherwise `Execute` reports it.
- After `40001`, the error replaces the results of all statements of the request, because they may be speculated. After a
  cancellation it replaces them only if they cannot be confirmed within 500 ms.
