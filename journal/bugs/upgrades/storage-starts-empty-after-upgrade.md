# Storage nodes started empty with the data directory of an upgrade

Found by an independent tester (a model). The manual said to restart the storage nodes after `spate upgrade` "with either data directory", all at once if their
protocol has changed, and to use only the new directory afterwards. Three nodes started that way formed a new, empty store and passed `spate health`. The data was only in
the directory that the operator had been told to stop using. One at a time, each node copied all data from the others.

**Cause.** `--replica-dir` defaults to `DATA_DIR/storage/INDEX`, and `spate upgrade prepare` copies only credentials. The tests pass `--replica-dir`.

**Fix.** With the directory of an upgrade, `spate storage` refuses a default replica directory that does not exist. Replacing a disk already takes `--replica-dir`.
A link to the old replicas was rejected: the directory is copied to other machines, and the link would hide that the old one is still needed.

**Test.** `TestStorageRefusesDirectoryOfUpgradeWithoutReplicas` in `cmd/spate`.
