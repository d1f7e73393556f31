# RESET ALL ended SET LOCAL ROLE

Found by an independent tester (a model).

**Symptom.** `BEGIN; SET LOCAL ROLE tenant; RESET ALL` continued as the login role.

**Cause.** The role was copied from the session's settings into the current ones.

**Fix.** `State.ResetAll` keeps the role of each of the two.

**Cost.** None.

**Test.** `TestResetsOfRole` in `internal/proxy`.
