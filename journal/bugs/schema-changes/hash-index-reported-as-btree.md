# A hash index is reported as a B-tree

Found by an independent tester (a model).

**Symptom.** With `@@index([email], type: Hash)`, each `prisma migrate dev` writes a migration that creates the index again.

**Cause.** `USING hash` builds a B-tree, and the catalog does not store the declared method.

**Fix.** `catalog.Index.Method` holds `hash`, as it does `brin`, and the index is still a B-tree. One that an earlier version created
stays `btree` until it is created again. Several columns, an order and `INCLUDE` now give 0A000, as in PostgreSQL, which could not restore them.

**Test.** `internal/sql/testdata/utility_checks.sql`.
