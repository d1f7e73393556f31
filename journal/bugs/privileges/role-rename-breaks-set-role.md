# Renaming a role broke the sessions that had set it

Found by an independent tester (a model). Their statements gave 22023, and ran as another role if that took the name and the user could set it.

**Cause.** The parameter `role` held only the name.

**Fix.** `SET ROLE` stores the OID with the name. As in PostgreSQL, `SHOW role` keeps the old name. It costs nothing.

The proxy looks up the OID of a start-up parameter `role` at the login. That costs one call, so such a login needs a node even for the bootstrap superuser.

**Test.** `sim.TestSetRoleSurvivesRename`, `sim.TestRoleOfStartupParameterSurvivesRename`.
