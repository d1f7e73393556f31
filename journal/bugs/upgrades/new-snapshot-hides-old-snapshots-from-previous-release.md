# A snapshot after an upgrade hid the earlier ones from the previous release

Found by an independent tester (a model), as a regression of format version 7. After `spate upgrade` and one `spate backup --incremental`, 0.5.0 refused the backup that had been taken for going back.

**Cause.** All snapshots share one manifest, which was rewritten with the current format version.

**Fix.** The manifest keeps version 6, since it has no field that 0.5.0 must not ignore. The objects of a new snapshot have version 7, so 0.5.0 still refuses that one.

**Rejected.** Refusing to extend such a backup would end a continuous backup at every upgrade.

**Cost.** `--keep` expires the earlier release's snapshots like any others.

**Test.** `sim.TestOnlyTheManifestOfABackupKeepsFormatVersion6`.
