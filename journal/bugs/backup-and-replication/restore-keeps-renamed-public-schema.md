# A restore kept the cluster's version of `public`

Found by an independent tester (a model). After `ALTER SCHEMA public RENAME TO sales`, a restore left two schemas `sales`, and the tables of `public` were unreachable. A recreated `public` kept its owner.

**Cause.** Predefined objects are merged by OID, and an unchanged one has no stored form with which the backup could override the cluster's.

**Fix.** The restore is refused while a predefined object has neither its initial name nor the backup's. An object that a predefined one of the backup replaces by name is omitted.

**Rejected.** Renumbering the renamed schema needs its default privileges renumbered too, and does not cover databases.

**Cost.** The operator renames the object back first.

**Test.** `TestRestoreUsesPublicSchemaOfBackup`.
