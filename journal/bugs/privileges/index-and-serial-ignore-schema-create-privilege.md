# A table's owner created indexes and sequences without CREATE on the schema

Found by an independent tester (a model). Its sequence hid one of the same name from a superuser's `nextval`.

**Cause.** Only statements that name a new relation's schema checked the privilege.

**Fix.** The definition of an index, and of a column's sequence, checks it. A rebuild does not.

**Cost.** As in PostgreSQL, a role that migrates tables needs `CREATE` on their schema.

**Test.** `ddl/testdata/schema_create_privilege.sql`, recorded from PostgreSQL.
