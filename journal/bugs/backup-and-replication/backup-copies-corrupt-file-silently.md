# A backup copied a corrupt file without a word

The guide stated it as a limit. The snapshot succeeded, and `--keep` later deleted the earlier ones, which still had those rows.

**Cause.** The backup added a checksum of its own to the bytes that it had read, and did not test those of the blocks.

**Fix.** It verifies every block of each file that it copies. A file does not list its blocks, so the test looks for the next trailer whose checksum matches, and extends a block if the rest then has none.
The snapshot is stored in any case, because all other rows still need one. The command then fails with the file's name and deletes no snapshot. A marker makes each later snapshot read that file again.

**Second fix.** A file that had lost whole blocks at its end passed, so its size is now compared with the end of the last part that a partition refers to. A restore of files verifies the blocks too, since a snapshot of 0.5.0 was never verified.
It creates the cluster, and then fails with the file's name.

**Cost.** One pass of CRC-32C over the copied bytes. Damage after a file was copied does not affect the backup. A restore that continues an interrupted one does not report the files of that again.

**Tests.** `sim.TestBackupReportsAFileThatLacksItsLastBlocks`, `sim.TestBackupReportsACorruptFileAndKeepsEarlierSnapshots`, `lsm.TestVerifyFileAcceptsReleasedAndCurrentFilesUnlessABitDiffers`, `lsm.TestVerifyFileAcceptsAPayloadThatContainsATrailer`.
