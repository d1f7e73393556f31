# LOCK TABLE accepted any privilege

Found by an independent tester (a model). A role with only `SELECT` could lock a table in `ROW EXCLUSIVE` mode, where PostgreSQL gives 42501.

**Cause.** The check did not depend on the mode.

**Fix.** As in PostgreSQL, `SELECT` permits only `ACCESS SHARE`, and `REFERENCES` and `TRIGGER` permit no mode. A sequence or index gives 42809.
Any role may lock a system table in `ACCESS SHARE` mode, and a superuser in the other modes too.
The owner of a view needs the same privileges on the tables and views that it reads.

**Cost.** Such a role now gets 42501.

**Test.** `ddl/testdata/lock_and_column_privileges.sql`, `ddl/testdata/view_lock_privileges.sql`, `testdata/lock_relations.sql`.
