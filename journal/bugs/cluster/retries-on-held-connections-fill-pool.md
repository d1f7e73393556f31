# Clients that retry on a held connection fill their pool while a node cannot be replaced

Seen on separate machines: with both controllers and one compute machine cut off, goodput was 0 until the network healed.

**Cause.** Nobody can replace the node, so its requests get `40001` again and again. A client that keeps its connection for those retries soon holds the whole pool.

**Attempt.** [Early refusals](../../decisions/lasting-outage.md) fixed it for clients that return the connection between attempts.

**Open.** The other requests wait within the client, where the server cannot serve them. Only closing the retrying connections would free the pool, and a failure is promised to close none.

**Test.** `sim.TestKnownBugRetriesOnHeldConnectionsFillPool`.
