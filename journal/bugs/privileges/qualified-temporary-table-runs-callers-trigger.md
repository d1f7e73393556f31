# A qualified temporary table ran the caller's trigger as the owner

Found by an independent tester (a model). A cascade's trigger ran `CREATE TEMP TABLE IF NOT EXISTS deleted` and inserted into `pg_temp.deleted`. The caller had created that table
first, with a trigger that made it a superuser.

**Cause.** The [name limits](cascaded-delete-runs-callers-function-as-owner.md) took every qualifier for the owner's choice, although any role of the session can fill `pg_temp`.

**Fix.** A temporary object of another role never counts as chosen, in triggers and in stored expressions. The hint no longer recommends a qualifier for it.

**Rejected.** One check at execution that refuses every trigger, check and default of a less privileged role. It would also refuse a table that the owner has chosen on purpose, such as
an audit table of another role, which the manual allows. Only the lookup knows who chose the object. So each lookup must still apply the limits, and one that omits them is a hole.

**Cost.** A cascade's trigger gets 42501 for a write to the caller's temporary table with a default, check or trigger, also by a qualified name.

**Test.** `TestTriggerOfCascadeRunsNoDefinitionOfQualifiedTemporaryTable`.

Another tester (a model) showed a further cost, cascade-trigger-refuses-own-qualified-temporary-objects: a cascade's trigger also gets 42501 for a temporary routine, or a temporary table with any default, that it created itself when the session's role
fired it earlier. That stays, because such an object belongs to that role, which can replace it.
