# A backup test read a file that a compaction had replaced

**Found by** CI at 3f786d7d: `sim.TestBackupReportsAFileThatLacksItsLastBlocks` failed with `read "01/file/1/42": object not found`. In the deterministic build it failed with 4 of 24 seeds.

**Cause.** The test takes a backup right after its last commit, and then truncates each of that backup's files in the cluster. A trace showed one more file written about 0.7 s after that commit, and four files deleted at about 4 s.
A backup that preceded the write listed those four. The product was correct.

**Fix.** The test waits until no file has been written for five checkpoint intervals. Its checks are the same, and it passed with 36 of 36 seeds.
