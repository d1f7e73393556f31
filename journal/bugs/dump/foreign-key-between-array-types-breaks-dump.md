# A foreign key between different array types did not restore

Found by an independent tester (a model). `varchar[]` could reference `text[]`.

**Cause.** The test compared the families of the element types.

**Fix.** A new key, or a type change, needs equal array types (42804).

**Cost.** An existing key stays, and still does not restore.

**Test.** `ddl/testdata/restorable_definitions.sql`, recorded from PostgreSQL.
