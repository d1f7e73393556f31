# TRUNCATE CASCADE ran the caller's trigger as the owner under a SET clause

Found by an independent tester (a model). A cascade's trigger with `SET search_path` ran `TRUNCATE cache CASCADE`. The caller had a child table with a `TRUNCATE` trigger, which ran
as the superuser.

**Cause.** The [name limits](cascaded-delete-runs-callers-function-as-owner.md) treated the child as an unqualified name, which a trusted path permits. But no name had selected it.

**Fix.** `CheckTruncateCascadeLimits` ignores the path. It refuses a child that belongs to a less privileged role and has a `TRUNCATE` trigger.

**Cost.** The statement must list such a child to fire its trigger.

**Test.** `TestTruncateCascadeFiresNoTriggerOfAnotherRoleUnderSetPath`.
