# %TYPE in a created routine ran the caller's domain check as the owner

Found by an independent tester (a model). A cascade's trigger created and called a routine with a parameter `log.name%TYPE`. The caller's temporary `log` supplied a domain, whose
check ran as the superuser.

**Cause.** Package `ddl` had its own copy of the [name limits](cascaded-delete-runs-callers-function-as-owner.md) for types, which took `log` for a schema.

**Fix.** The binder and `ddl` share `FindTypeSource`, which returns the relation of `%TYPE`.

**Cost.** None.

**Test.** `TestCreatedRoutineTakesNoDomainOfCallerByPercentType`.
