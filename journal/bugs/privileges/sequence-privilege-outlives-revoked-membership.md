# A transaction that used a sequence through a membership committed after its revocation

Found by an independent tester (a model). The two transactions had no serial order. The same held for a PL/pgSQL variable of
a domain that gained a check, and for a caught `42703` against `ADD COLUMN`.

**Cause.** These checks happen at run time, and did not declare the catalog objects that they read.

**Fix.** They declare the memberships, the domains and the row types, so the transaction gets `40001`.

**Cost.** A writer that has caught `42703` conflicts with any `ADD COLUMN`.

**Test.** `TestRuntimeChecksDeclareTheirObjects` in `internal/sql`.
