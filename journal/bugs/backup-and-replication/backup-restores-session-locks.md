# A restored cluster has the session locks and temporary tables of the original

Found by an independent tester (a model). The only session of a restored cluster got false from `pg_try_advisory_lock` for 5 s, a restore
could overwrite the grant of a live session, and a restored temporary table made `DROP ROLE` fail.

## Cause

A backup holds every reserved index and every catalog object, and the import wrote all of them, including the state of sessions.

## Fix

The import skips the keys of advisory locks, and drops the backup's temporary schemas after its last commit, as the end of their sessions
would. A rerun repeats that step. Filtering at export was rejected because it misses existing backups. Removing the schemas from the catalog
without the DDL code was rejected because other objects can depend on them.

Cost: one schema change per temporary schema.

`TestRestoreOmitsSessionState` shows it.
