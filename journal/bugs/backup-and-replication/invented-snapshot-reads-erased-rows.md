# SET TRANSACTION SNAPSHOT accepted an ID that nobody had exported

Found by an independent tester (a model). A new role replaced the timestamp in an ID, and read rows that were erased before it existed.
In slot-starts-at-invented-past-snapshot, a pipeline imported such an ID before `CREATE_REPLICATION_SLOT`, and the slot streamed the whole history.

**Cause.** The ID was a timestamp and a hash of the catalog, with no proof that they belong together. Replication commands refused only an explicit transaction.

**Fix.** The ID has an HMAC whose key is the cluster's random ID. The catalog, and with it every privilege, must still equal the exporter's. Comparing the timestamp with the catalog's last change would leave every instant since
then open, and a registry of exports would need the exporter's node. Replication commands also refuse the implicit transaction of a pipeline, because a real ID can be old too.

**Cost.** One storage read per export and import.

**Tests.** `TestSnapshotThatNobodyExportedIsRefused`, `TestSlotCannotStartAtAnImportedSnapshot`.
