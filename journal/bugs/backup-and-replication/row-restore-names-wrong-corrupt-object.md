# A restore of rows named a healthy file of the source as corrupt

Found by an independent tester (a model). The guide says to delete the named object, which would have destroyed live data.

**Cause.** The files of a backup are read under their original names, and only the requests were mapped to the backup's.

**Fix.** The error's names are mapped too.

**Cost.** None.

**Test.** The restore of a damaged backup in `internal/sim/backup_test.go` requires the backup's name.
