# REVOKE of an administrator's own membership gave 2BP01

Found by an independent tester (a model). A role with `CREATEROLE` created `team`, granted it to a user and to itself, and got 2BP01 when it revoked its own grant.
After `GRANT team TO manager WITH ADMIN FALSE`, so did any revocation of `team` from an unrelated role. PostgreSQL accepts both.

**Cause.** d36c29d7, which [records grantors](revoked-admin-option-keeps-granted-memberships.md), checked all members after each `REVOKE`. One membership holds both grants of the administrator, which PostgreSQL keeps apart.

**Fix.** Since 01296a47, `REVOKE` without `CASCADE` again leaves the memberships of a grantor. A grantor that loses its option is replaced by its own grantors.

**Cost.** Such a `REVOKE` also succeeds where PostgreSQL gives 2BP01. The reference states that.

**Test.** `ddl.TestAdministratorThatRevokesOwnMembershipKeepsOtherMembers` and `ddl.TestMembershipOfRemovedGrantorDependsOnItsGrantor`.
