# TRUNCATE CASCADE refused the owner's child table in a private schema

Found by an independent tester (a model). A cascade's trigger ran `TRUNCATE private.reports CASCADE`, and got 42501 for a child of the same owner, because the deleting role lacked
`USAGE` on the schema. It was a regression of 7f3cac23.

**Cause.** The child was checked as if the caller's search path had selected it.

**Fix.** That of [the opposite fault of the same line](truncate-cascade-with-set-path-runs-callers-trigger.md).

**Cost.** None.

**Test.** `TestTruncateCascadeReachesPrivateChildOfOwner`.
