# Independent reads of a statement share a round

Subject: Planning and execution

## Problem

A round trip between machines takes about 3 ms, and a cold read 20 ms. A statement made one call after another for the owners of a key batch,
each prefix of a list, each of the 17 shards of an index, each outer row of a join, and each cold table.

## Remote reads

A goroutine per read would need a transaction that is safe for concurrent use, and still sends one message per span. `ScanBatch` sends each owner
one message with all its spans, and `GetBatch` uses the same round. Whatever meets a move or an old snapshot takes the serial path, so the round
has no recovery of its own. Locking reads stay serial, since parallel waits would need deadlock detection with several edges per transaction.

Virtual time on 8 simulated nodes, with round trips of up to 4 ms (`go test ./internal/sql -run Independent -v`):

| Statement | Before | After |
|---|---|---|
| 25 whole keys | 12.3 ms | 3.5 ms |
| `count(*)` under 25 prefixes | 48.5 ms | 3.1 ms |
| Rows under 25 prefixes | 45.0 ms | 3.8 ms |
| Join of 25 rows on a key prefix | 48.3 ms | 2.1 ms |
| The last 2 rows of a sharded index | 38.3 ms | 1.8 ms |
| Four cold rows of four tables, on one node | 80 ms | 26 ms |

## Cold reads

Prefetching in every execution would add a lookup, and a message for a remote key, to the warm case. So a statement prefetches for 8 executions after
one that has made several storage reads. The ninth is serial again, and shows whether the rows are still cold.

Not covered: the statements of a routine still read one after another, as do the arms of an `OR` and the first probes of a correlated subquery.
