# The former owner of a database kept its schema public

Found by an independent tester (a model).

**Symptom.** After `ALTER DATABASE ... OWNER TO`, the former owner dropped the successor's table.

**Cause.** PostgreSQL gives the schema to `pg_database_owner`; Spate gave it to the first owner.

**Fix.** Changing a database's owner moves its original schema `public` too, if the former owner has it. The change needs
`CREATEDB`.

**Cost.** None.

**Test.** `TestPublicSchemaOfOtherDatabaseFollowsOwner`, `ddl/testdata/owner_context.sql`, recorded from PostgreSQL.
