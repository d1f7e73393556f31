# A restore refuses a cluster that ever had a role

Found by an independent tester (a model). After `CREATE USER`, even with a later `DROP USER`, `spate restore` said that the cluster was not
new. A schema change during a restore failed it and every rerun, and the rerun of a complete restore said to discard the cluster.

## Cause

The import required an empty catalog at its start and a byte-identical one at its end, but every schema change stores the allocations.

## Fix

Only an allocated index ID disqualifies a cluster. The first step renumbers the cluster's roles and schemas above the backup's OIDs, and the last merges
them by name; the backup wins. Any other object gives an error that names it, and the restore succeeds once it is dropped. Renumbering those
objects was rejected because expressions hold OIDs; deleting them would lose confirmed changes. The rerun of a complete restore says that it
is complete. It stays an error, because it does not undo later writes.

A session knows its role by OID, and would become the restored role with that OID. Both steps therefore ask the proxies for such sessions
and refuse. Cost: if the cluster ever had an object, a restore needs an answer from every proxy.

`TestRestoreKeepsExistingRoles` and `TestRestoreKeepsExistingSchemas` show it. `TestRestoreRefusesClusterWithFunction` shows the refusal that remains.
