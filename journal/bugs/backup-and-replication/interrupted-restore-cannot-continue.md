# Two interrupted restores could not continue

Found by an independent tester (a model), who killed `spate restore` at random times and ran it again.

| Restore | Error | Cause | Fix |
|---|---|---|---|
| Of rows, after the backup had gained a snapshot, as it does with `--every` | `the cluster is not new` | The command chose the last snapshot, and the cluster's marker named an earlier one | The node returns the marker's ID, and the command continues with that snapshot unless `--at` selects another |
| Of files, killed after it wrote `cluster/state` and before `store.json` | `holds a cluster or other objects` | Any cluster state counted as another cluster | The first state counts as the command's own if it has the output directory's certificate authority and the marker names the snapshot |

Neither lost data, but each needed a new cluster and a second copy of everything.

**Test.** `TestRestoreOfRowsContinuesAfterALaterSnapshot` and `TestRestoreOfFilesReportsDamageAndContinuesAfterEachCrash`.
