# A cascade's trigger could not drop the caller's temporary table

Found by an independent tester (a model). A trigger dropped and created a temporary table with a default. After a role had fired it directly, a cascade got 42501 at
`DROP TABLE IF EXISTS`. It was a regression of 7f3cac23.

**Cause.** The [name limits](cascaded-delete-runs-callers-function-as-owner.md) assumed that every schema statement runs the definitions of the objects that it names.

**Fix.** `DROP` counts as a use that runs none.

**Cost.** None. `LOCK` of such a table, and a read of one with another role's domain that has no check, are still refused, as the manual says.

**Test.** `TestTriggerOfCascadeDropsTemporaryTableOfCaller`.
