# SET SESSION AUTHORIZATION kept the role of SET ROLE

Found by an independent tester (a model).

**Symptom.** A pool reset a connection with `SET SESSION AUTHORIZATION DEFAULT`, and its next user had the previous role.

**Cause.** The only permitted value was accepted as a change of nothing.

**Fix.** Every change of the parameter, through `set_config` too, resets the role. A `SECURITY DEFINER` routine cannot make it.

**Cost.** None.

**Test.** `TestResetsOfRole` in `internal/proxy`.
