# An unused output of a FOR UPDATE subquery raised 22012

Reported without a script, and reproduced by a developer (a model). A stable output that preceded a volatile routine's call was evaluated although the outer query did not read it.

**Cause.** `precomputeLockedValues` moves such outputs before that call while it binds the subquery, when their use is not known yet.

**Fix.** `planUnchangedRows` omits those that have no side effect and that its consumer does not read.

**Test.** The end of `internal/sql/testdata/lock_outputs.sql`.
