# A full proxy refused ROLLBACK, CLOSE and FETCH

Found by an independent tester (a model). It was a regression of [bounding what connections retain](idle-connections-exceed-proxy-memory.md).

**Symptom.** Above two thirds of its memory, a proxy gave `53200` for every Bind of a connection with 128 KiB of unfetched rows. JDBC could not roll back.

**Cause.** The check was in `portalSet.reserve`, through which every portal, parameter and row passes, whether or not it accumulates.

**Fix.** Only what accumulates is checked: a prepared statement, a named portal, and rows that the file cannot take. Commands that free memory are
exempt, also under a name, since drivers prepare them. Rows are not refused while the client fetches them.

**Cost.** Prepared commands that free memory are bounded only per connection. The parameters of an unexecuted portal [are checked later](stalled-messages-block-large-requests.md).

**Test.** `TestProxyWithoutMemoryRunsCommandsThatReleaseIt` and `TestProxyWithoutMemoryOrFileRefusesOnlyAccumulatedRows` in `internal/proxy`.

**Second fix.** A full proxy without a usable file could refuse the rows of the reply that reported a commit, and the client got `40003`. That took a pipeline
with a portal that was suspended after a savepoint, or bound and never executed. Nobody can fetch those rows, so the proxy now closes such a portal when the
commit is reported. `TestProxyWithoutMemoryOrFileReportsCommitOfPipeline` shows both.
