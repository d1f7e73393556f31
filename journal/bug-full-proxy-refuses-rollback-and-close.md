# A full proxy refused ROLLBACK, CLOSE and FETCH

Found by an independent tester (a model). It was a regression of [bounding what connections retain](bug-idle-connections-exceed-proxy-memory.md).

**Symptom.** Above two thirds of its memory, a proxy gave `53200` for every Bind of a connection with 128 KiB of unfetched rows. JDBC could not roll back.

**Cause.** The check was in `portalSet.reserve`, through which every portal, parameter and row passes, whether or not it accumulates.

**Fix.** Only what accumulates is checked: a prepared statement, a named portal, and rows that the file cannot take. Commands that free memory are
exempt, also under a name, since drivers prepare them. Rows are not refused while the client fetches them.

**Cost.** The parameters of one portal that a client binds and never executes are bounded only per connection, as are prepared commands that free memory.

**Test.** `TestProxyWithoutMemoryRunsCommandsThatReleaseIt` and `TestProxyWithoutMemoryOrFileRefusesOnlyAccumulatedRows` in `internal/proxy`.

**Open.** A pipeline binds a portal, sets a savepoint, executes the portal with a row limit and commits. The proxy buffers the remaining rows, since
such a portal can outlive an error. If it is full and has no usable file, it can refuse those of the reply that reports the commit. The client then gets `40003`, whose
detail says that the transaction committed. No fix was tried. `TestKnownBugFullProxyReportsCommittedPipelineAsUnknown` shows it.
