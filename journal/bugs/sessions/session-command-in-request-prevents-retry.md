# A session command prevented the retry of its request

Found by an independent tester (a model). One query string with `LISTEN`, `DEALLOCATE` or `CLOSE` got 40001 after a single conflict.

**Cause.** The proxy repeated a transaction only across `SET`, `SHOW`, `EXECUTE` and transaction commands.

**Fix.** It also repeats `LISTEN`, `UNLISTEN`, `PREPARE`, `DEALLOCATE` and `DECLARE`, and `FETCH` and `CLOSE` of the transaction's own cursors. It restores the prepared
statements first. Moving or closing an older cursor cannot be undone, and still ends the retries.

**Cost.** A copy of the map of prepared statements, for a query string that changes it after its first query.

**Test.** `sim.TestRequestWithSessionCommandIsRetried`.
