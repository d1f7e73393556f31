# An imported snapshot read an empty index of a temporary table

Found by an independent tester (a model), in an unreleased [fix for temporary tables](temporary-tables-block-initial-copy.md).

**Symptom.** The importer filled a temporary table before the export, and indexed it afterwards. `id = 7` then found no row, and `id + 0 = 7` one.

**Cause.** The comparison of the catalogs omitted the importer's own temporary objects too, and the entries of the index were newer than the snapshot.

**Fix.** A snapshot's ID has a hash with and one without the temporary objects. Only a session without a temporary schema, which can read no temporary table, uses the second.

**Cost.** A session with a temporary schema gets 40001 after any change of a temporary object, as in 0.5.0. An ID has 17 more characters.

**Test.** `sim.TestImporterWithTemporaryTablesNeedsTheWholeCatalogOfTheExport`.
