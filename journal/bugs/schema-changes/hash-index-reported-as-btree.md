# A hash index is reported as a B-tree

Found by an independent tester (a model). Open.

**Symptom.** With `@@index([email], type: Hash)`, each `prisma migrate dev` writes a migration that creates the index again.

**Cause.** `USING hash` builds a B-tree, and the catalog does not store the declared method.

**Possible fix.** Store the method in `catalog.Index`, and report it in `pg_am`, `pg_class`, `pg_opclass` and
`pg_get_indexdef`. That changes the stored format, and was not tried.

**Test.** `TestKnownBugHashIndexIsReportedAsBtree`.
