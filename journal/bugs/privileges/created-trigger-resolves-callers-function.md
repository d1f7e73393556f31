# CREATE TRIGGER in code that runs as the owner took the caller's function

Found by an independent tester (a model). A cascade's trigger created a trigger with `EXECUTE FUNCTION stamp()` and fired it. The caller's `stamp`, earlier in its path, made it a superuser.

**Cause.** Package `ddl` applied the [name limits](cascaded-delete-runs-callers-function-as-owner.md) to relations and types, but not to routines.

**Fix.** `resolveFunction` applies them for every schema statement that names a routine.

**Cost.** In such code, `ALTER`, `GRANT` and `COMMENT` also need a qualified name for another role's routine.

**Test.** `TestCreatedTriggerResolvesNoFunctionOfCaller`.
