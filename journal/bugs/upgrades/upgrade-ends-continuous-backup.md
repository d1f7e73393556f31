# An upgrade ended a continuous backup

Found by an independent tester (a model). `spate backup --every 5s` outlasted two upgrades, and exited at the third with `the cluster state belongs to another cluster`.

**Cause.** A cut reads the cluster state several times through one `cluster.Client`, which follows one generation. A switch between two reads gave `ErrForeignState`,
which the command treats as final.

**Fix.** `Create` starts again with a new instant. That checks the cluster's ID and protocol version again, so a later protocol still ends the command.
So does a replaced data directory, when the command opens the stores again after a failure. The manual now says to restart it with the new directory.

**Test.** `TestBackupStartsAgainAfterTheSwitchOfAnUpgrade`.
