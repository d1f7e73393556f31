# A restore turned an open session into another role

Found by an independent tester (a model). A session of `guest` that stayed open during `spate restore` became a superuser and read a table without a grant.
It had run `SET ROLE guest`, or had logged in as a role whose OID was above those of the backup.

**Cause.** A session knows its roles by OID, and a restore renumbers the cluster's roles. [The check of the sessions](bug-restore-refused-after-create-role.md)
covered only the login role, and only OIDs of the backup, although the new OIDs could also overlap the former ones. It did not see a login whose password
exchange was in progress either.

**Fix.**

- The first step refuses a session of any user-defined role.
- A proxy also reports each value of the parameter `role` in the current transaction, and its value at login. That includes every value that `RESET`,
  a commit or a rollback can restore. Both steps check these. `SET SESSION AUTHORIZATION` accepts no other role, and only resets `role`.
- The new OIDs lie above those of both catalogs. A session that begins just after the first check thus fails the last one, or gets an error for its role.
- A login looks up its role again after the password exchange, and fails with 28000 if the OID has changed.

A proxy learns of a `SET ROLE` inside a `DO` block or routine only with the statement's result. The only login that the check permits is that of the superuser `spate`.

**Cost.** One more request to a compute node for each login other than `spate`. One more field in a proxy's report; the protocol version is unchanged,
so a proxy of an earlier build reports no `SET ROLE`.

**Test.** In `internal/sim`: `TestRestoreRefusesSessionWithSetRole`, `TestRestoreRefusesRoleFromLogin`, `TestRestoreDoesNotReuseFormerRoleOID` and `TestRestoreFailsLoginInProgress`.
