# Stalled clients blocked all large requests, and unexecuted parameters had no total bound

Both were recorded as costs of [the bound on messages](large-messages-exceed-memory.md). Four clients that stopped within messages of 64 MiB gave every other large request of the proxy `53200`, for as long as they stayed connected.
A client that bound large parameters in a transaction and did not execute them kept them outside every shared bound.

**Cause.** A reservation waited for its client without a timeout. It ended at Sync or Flush, although an unexecuted portal keeps its parameters.

**Fix.** A connection whose reservation has waited 20 s in all for input ends with `53200`, but only while another connection waits for the pool, so a slow client alone is unaffected. That is sooner than the 30 s after which waiters fail.
At Sync and Flush, the parameters of unexecuted portals pass the check of retained memory. If that fails, the portals are closed.

**Rejected.** Moving a stalled message to a file does not cover a client that stops between Bind and Execute.

**Cost.** On a proxy whose pool is full, a client that needs over 20 s to send one request loses its connection.

**Test.** `TestStalledMessagesYieldMemoryToWaiters` and `TestProxyWithoutMemoryRetainsNoUnexecutedParameters` in `proxy`.
