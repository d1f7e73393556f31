# Revoking ADMIN left the memberships that it had granted

Found by a review of the documented differences from PostgreSQL (a model). `REVOKE staff FROM manager CASCADE` succeeded, and the roles that `manager` had added to `staff` kept its privileges.

**Cause.** A membership did not record who had granted it.

**Fix.** It lists the roles whose `ADMIN` option has granted it. After each change of a role's members, those that no chain of such grants connects to a superuser's are
removed with `CASCADE`, and give 2BP01 without. A dropped grantor, which PostgreSQL refuses, is replaced by its own grantors, so that dropping it does not make a grant independent.

**Not changed.** A member has one membership in a role, with the options of its latest grant. `pg_auth_members` and dumps name `spate` as the grantor, and earlier releases recorded none.

**Cost.** None.

**Test.** `ddl/testdata/membership_grantors.sql`, recorded from PostgreSQL, and `ddl.TestMembershipOfDroppedGrantorDependsOnItsGrantor`.
