# A routine could not write back a value that violates a NOT VALID domain check

Found by an independent tester (a model), as a regression of [checking unchanged values](unchanged-value-skips-domain-check.md).

**Cause.** A client's parameter can take a domain from its context, so its assignment is checked. A routine's variables counted as
such parameters.

**Fix.** This check uses the same distinction as that for NULL.

**Cost.** None.

**Test.** `internal/sql/testdata/domain_copies.sql`, with outcomes recorded from PostgreSQL.
