# A restore turned an open session into another role

Found by an independent tester (a model). A session of `guest` that stayed open during `spate restore` became a superuser and read a table without a grant.
It had run `SET ROLE guest`, or had logged in as a role whose OID was above those of the backup.

**Cause.** A session knows its roles by OID, and a restore renumbers the cluster's roles. [The check of the sessions](restore-refused-after-create-role.md)
covered only the login role, and only OIDs of the backup, although the new OIDs could also overlap the former ones. It did not see a login whose password
exchange was in progress either.

**Fix.**

- The first step refuses a session of any user-defined role.
- A proxy also reports each value of the parameter `role` in the current transaction, and its value at login. That includes every value that `RESET`,
  a commit or a rollback can restore. Both steps check these. `SET SESSION AUTHORIZATION` accepts no other role, and only resets `role`.
- The new OIDs lie above those of both catalogs. A session that begins just after the first check thus fails the last one, or gets an error for its role.
- If a restore may have listed the sessions during a login, that looks up its role and its parameter `role` again, and fails with 28000 if an OID has changed.

**Failed attempts.** The first version repeated that lookup in every login. An independent tester (a model) measured a median of 49 ms per login instead of 25.
The second checked before the session was listed. Another tester passed it with a login that then waited for the lookup of its parameter `role` (`TestRestoreFailsLoginInRoleLookup`).

**A request in progress.** A proxy learns of a `SET ROLE` only with the result of its request, so the check misses one in a request that is still running (`TestRestoreInvalidatesSetRoleInProgress`).
Such a session has logged in as the superuser `spate`, to whom `RESET ROLE` returns it anyway. A patch that waited for running statements was not taken:
it refused the restore beside any statement of over 1 s, and still missed one that started just afterwards.
No listing can close that gap, so the value itself now says whether it was resolved before a restore, and the catalog records the end of the restored OIDs. A cluster is restored at most once,
so that one bit is exact. The session gets 22023 until `RESET ROLE`, as after `DROP ROLE`. Ending all sessions at a restore was rejected: it has the same race with a login.

**Cost.** One more field in a proxy's report; the protocol version is unchanged,
so `SET ROLE` goes unchecked while a proxy or compute node runs an earlier build.

**Test.** In `internal/sim`: `TestRestoreRefusesSessionWithSetRole`, `TestRestoreRefusesRoleFromLogin`, `TestRestoreDoesNotReuseFormerRoleOID` and `TestRestoreFailsLoginInProgress`.
