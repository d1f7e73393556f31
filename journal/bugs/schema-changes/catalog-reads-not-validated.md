# Reads of system tables were not validated

Found by an independent tester (a model). Two instances of a migration each checked `information_schema` under an advisory
lock, and both converted a column. A transaction also saw a row of a migration but not its table.

**Cause.** Only the objects that a plan named were validated. System tables, catalog functions and failed lookups named none.

**Fix.** They use `kv.WholeCatalog`, an object without data that every change of a permanent object writes. Additive changes
write it additively, and fail a completed read only in a transaction that changes the schema itself. Under a lock, such a
read is validated against the latest version, so it runs again and sees what the previous holder did.

**Rejected.** Using the object that holds the allocations would let each temporary table abort these readers. The first fix had one object
for all databases. Rails reads a model's columns inside its first transaction, so `TestFrameworksMatchPostgres` failed now and then, while another framework
migrated another database. Each database has its own object, and roles and databases share one.

**Cost.** See [the aborts that this caused](unrelated-schema-change-aborts-catalog-reader.md).

**Test.** `sim.TestReadOfSystemCatalogIsValidated`, `sim.TestCatalogIsAsRecentAsRowsAndLocks`.
