# check-schema listed nothing in the queries of routines

Found by the project's tests, after two changes were merged. No release has this bug.

**Symptom.** `spate check-schema` omitted unsupported functions and clauses in the bodies of routines.

**Cause.** `CompileRoutine` used the cancelled context that bounds constant folding, and the entry of a routine had gained a
check for cancellation. The checker ignores every error but `0A000`.

**Fix.** `CompileRoutine` takes its caller's context.

**Cost.** None.

**Test.** `TestEveryRefusedConstructIsListedOnce` and `TestConstructsThatFailOnlyWhenTheyRunAreListed` in `internal/ops/schemacheck`.
