# set_config('role', NULL, ...) failed with the start-up parameter role

Found by an independent tester (a model). It was a regression of [storing that role's OID](role-rename-breaks-set-role.md).

**Symptom.** It gave `22023` instead of resetting the role.

**Cause.** `checkRoleSetting` took the stored reset value, which has the OID, for a name.

**Fix.** It resolves the reset value by its OID, and still checks the membership. It costs nothing.

**Test.** `sim.TestRoleOfStartupParameterSurvivesRename`.
