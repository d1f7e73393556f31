# Revoking ADMIN left the memberships that it had granted

Found by a review of the documented differences from PostgreSQL (a model). `REVOKE staff FROM manager CASCADE` succeeded, and the roles that `manager` had added to `staff` kept its privileges.

**Cause.** A membership did not record who had granted it.

**Fix.** It lists the roles whose `ADMIN` option has granted it. `REVOKE ... CASCADE` removes those that no chain of such grants connects to a superuser's.
A grantor that loses the option in any other way, which PostgreSQL refuses, is replaced by its own grantors, so that a later `CASCADE` still reaches its grants.

**Failed attempt.** The first version gave 2BP01 without `CASCADE`, as PostgreSQL does. An independent tester (a model) showed that this broke `GRANT team TO CURRENT_USER` followed by its `REVOKE`: PostgreSQL
keeps the administrator's first grant beside that one, and Spate has one membership for both.

**Not changed.** A member has one membership in a role, with the options of its latest grant. `pg_auth_members` and dumps name `spate` as the grantor, and earlier releases recorded none.

**Cost.** None.

**Test.** `ddl/testdata/membership_grantors.sql`, recorded from PostgreSQL, and `ddl/membership_test.go`.
