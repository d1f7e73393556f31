# A table owner's functions ran as whoever maintained the table

Found by an independent tester (a model).

**Symptom.** A superuser built an index, changed a type, dropped a domain or deleted a referenced row, and a tenant's function
wrote a protected table.

**Cause.** Only `SECURITY DEFINER` changed the current role.

**Fix.** `RunAsOwner` covers index builds, rewrites, validation scans, upgrade tasks and referential actions, with the `AFTER`
triggers that these queue. The code cannot set the role. In maintenance its settings are undone, and it cannot change the schema.
`USING` and a new default belong to the statement, and run as its role, as in PostgreSQL.

**Rejected.** Running `ALTER DOMAIN`'s validation as the table's owner: a domain's owner would gain that role's privileges. It
runs as the domain's owner.

**Cost.** An index function or a cascaded trigger needs the owner's privileges, not the caller's.

**Test.** `ddl/testdata/owner_context.sql`, recorded from PostgreSQL.
