# pg_export_snapshot moved the snapshot of its transaction

Found by an independent tester (a model). An open cursor lost 10,000 of 50,000 rows. With a row that had changed since it was read, a `READ ONLY` transaction got 40001 (export-snapshot-fails-read-only-transaction).

**Cause.** The export always took a new verified snapshot, and refreshed the catalog, which advances it again.

**Fix.** A fixed snapshot is verified in place. Keeping it only after a read would still move a cursor that has not been fetched. A slot needs the catalog of its exact timestamp, so its transaction is deferrable from its first query.
A transaction that may write has no fixed snapshot: it still advances, and refuses the export while a cursor is suspended.

**Cost.** If a node did not respond when the snapshot was taken, an export after a read gives 40001.

**Test.** `TestExportKeepsTheSnapshotOfItsTransaction`.
