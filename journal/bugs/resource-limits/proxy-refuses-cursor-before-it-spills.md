# A small proxy refused a cursor before it wrote any row to its file

Found by an independent tester (a model). It was a regression of [bounding what connections retain](idle-connections-exceed-proxy-memory.md).

**Symptom.** With `GOMEMLIMIT=112MiB` or less, one held cursor of 68 MB got `53200` on an idle proxy.

**Cause.** A constant 64 MiB of rows stayed in memory, which reached the threshold for refusals. Rows bound for the file were refused too.

**Fix.** Rows take at most an eighth of the proxy's memory, and are refused only if the file cannot take them.
The file takes at most half of the free disk space, since a storage node may share the disk.

**Cost.** A proxy with less than 512 MiB uses the file earlier.

**Test.** `TestProxyWithoutMemoryAcceptsParametersAndSpillsRows` in `internal/proxy`; `spill.TestFileLeavesHalfOfFreeDiskSpace`.
