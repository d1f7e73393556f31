# A NOT VALID check let new values pass the valid checks of its domain

Found by an independent tester (a model). `lag` with a default, or `array_append`, gave a literal such a domain. A cast, an assignment or a result then accepted it without 23514, and `CREATE TABLE AS` stored it. `INSERT` and `UPDATE` refused it.

**Cause.** 93161265 extended [the exemption of stored values](stored-value-fails-unvalidated-domain-check.md) to every scalar whose static type was the domain, and skipped all checks for it.

**Fix.** cccaaada undid that extension. Only a direct copy of a column is exempt.

**Cost.** A stored value that violates a `NOT VALID` check gets 23514 as a variable or a result. The reference states that.

**Test.** The statements with `lag` in `internal/sql/testdata/domain_conversions.sql`, and [those of the exemption](stored-value-fails-unvalidated-domain-check.md).
