# LOCK TABLE accepted any privilege

Found by an independent tester (a model). A role with only `SELECT` could lock a table in `ROW EXCLUSIVE` mode, where PostgreSQL gives 42501.

**Cause.** The check did not depend on the mode.

**Fix.** As in PostgreSQL, `SELECT` permits only `ACCESS SHARE`, and `REFERENCES` and `TRIGGER` permit no mode.

**Cost.** Such a role now gets 42501.

**Test.** `ddl/testdata/lock_and_column_privileges.sql`.

**Open.** No fix was tried for these, in the modes that Spate supports:

- `LOCK` of a view does not check its owner's privileges on its tables, where PostgreSQL gives 42501: `TestKnownBugLockOfViewSkipsPrivilegesOfItsTables`.
- A sequence or index is accepted, where PostgreSQL gives 42809, and `pg_class` gives 42501 even to a superuser: `TestKnownBugLockAcceptsSequenceAndIndexButNoSystemTable`.
