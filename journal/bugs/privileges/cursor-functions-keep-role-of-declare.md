# A cursor's functions kept the role of its DECLARE

Found by an independent tester (a model).

**Symptom.** After `SET ROLE`, `FETCH` ran a volatile function as the superuser that had declared the cursor, and with the earlier
search path.

**Cause.** The suspended statement cached its namespace.

**Fix.** It resolves that again whenever it resumes.

**Cost.** One lookup for each row of a volatile cursor that calls a routine.

**Test.** `TestCursorCallsFunctionsAsCurrentRole` in `internal/proxy`.
