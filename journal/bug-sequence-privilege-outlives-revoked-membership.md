# A transaction that used a sequence through a membership committed after its revocation

Found by an independent tester (a model). The two transactions had no serial order. The same held for a PL/pgSQL variable of
a domain that gained a check.

**Cause.** These checks happen at run time, and did not declare the catalog objects that they read.

**Fix.** They declare the memberships and the domains, so the transaction gets `40001`.

**Test.** `TestRuntimeChecksDeclareTheirObjects` in `internal/sql`.
