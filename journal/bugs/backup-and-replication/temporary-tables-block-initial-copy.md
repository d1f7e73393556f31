# Temporary tables kept a subscription's copy from finishing

Found by an independent tester (a model). While any session created temporary tables several times a second, each import of the copy's snapshot got 40001, and so did those of `pg_dump --jobs`.

**Cause.** An importer reads old rows with the current catalog, so that had to equal the exporter's. The comparison covered every stored object.

**Fix.** It omits the temporary objects, which no other session can read, and the allocations of IDs.

**Rejected.** Giving the importer the catalog of the snapshot, which would also admit permanent changes: the validation of a transaction's catalog, and the compaction of dropped indexes, assume that it starts with the latest.

**Cost.** It does not help an importer that [has a temporary schema itself](imported-snapshot-reads-empty-temporary-index.md).

**Test.** `sim.TestSnapshotIsImportedAfterChangesOfTemporaryObjectsOnly`.
