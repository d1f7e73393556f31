# Any schema change aborted a writer that had read a system table

Found by a developer (a model), as the cost of [validating such reads](catalog-reads-not-validated.md). A migration tool that
checks its history table in one transaction, migrates on a second connection and then records that in the first always got `40001`.

**Cause.** The read depended on one object that every change in the database writes.

**Fix.** A scan also keeps its immutable conditions, parameters and used columns, and a catalog function its arguments and result. When
the transaction moves to a later catalog or commits, it repeats them there. An equal result exempts the read from the changes up to
that catalog. It is never repeated for a mere advance of the snapshot, which could end between two changes that cancel each other.

**Rejected.** Repeating whole statements misses those that also use tables. An object per name cannot express `LIKE` or a join.

**Cost.** A transaction keeps up to 1,024 such reads, of 4 KiB each. Further ones, and reads of settings, sequence values, sizes and
activity, depend on the whole database. So does a read against a change that commits during the check.

**Test.** `sim.TestReadOfSystemCatalogConflictsOnlyIfItsResultChanges`, with statements like Flyway's. Flyway itself was not run.
