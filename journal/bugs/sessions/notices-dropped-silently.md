# Notices beyond the limit were dropped silently

Listed by a reviewer (a model) among the silent differences from PostgreSQL. A routine that raised over 16 MiB of notices without returning rows lost the later ones.

**Cause.** Notices wait for the next rows or the end of the request, because sending them would confirm the transaction's reads and end its retries.

**Fix.** The limit stays, and a warning now marks the point from which notices are missing.

**Cost.** None.

**Test.** `proxy.TestDroppedNoticesAreReported`.
