# row_security_active was always false

Found by an independent tester (a model).

**Symptom.** It returned false for a role that `ENABLE ROW LEVEL SECURITY` excludes from the table.

**Cause.** It was a constant from before the flags existed.

**Fix.** It makes the same test as a statement. That has no cost.

**Test.** `TestRowSecurityActiveReportsWhetherItApplies`.
