# Renaming a role broke the sessions that had set it

Found by an independent tester (a model). Their statements gave 22023, and ran as another role if that took the name and the user could set it.

**Cause.** The parameter `role` held only the name.

**Fix.** `SET ROLE` stores the OID with the name. As in PostgreSQL, `SHOW role` keeps the old name. It costs nothing.

**Open.** A start-up parameter `role` still holds only the name, because the proxy that accepts it has no catalog
(`sim.TestKnownBugRenameBreaksRoleOfStartupParameter`). Resolving it would add a field to the login request; that was not attempted.

**Test.** `sim.TestSetRoleSurvivesRename`.
