# A stored value failed the NOT VALID check of its own domain

Found by a comparison with PostgreSQL 18. Copying, casting or passing such a value within its domain gave `23514`.

**Cause.** Spate checks a domain where a value is used, and PostgreSQL where it is converted.

**Fix.** A cast, an argument of a routine, an `INSERT`, an `UPDATE` and a `MERGE` skip the check if the value is a table column of
the same domain, and no trigger changes it. The row that a trigger returns is checked only where it is stored; that check had made such rows impossible to update or delete.

**Undone.** Skipping it for every expression, variable and result that has the domain. A type does not prove that its value was checked: a tester passed the literal of `lag(price, 1, '-1')` through a cast
into `CREATE TABLE AS`. Refusing a value that does violate the check is the smaller harm, so those keep it, as the reference says (`sql.TestKnownBugResultMustPassUnvalidatedDomainCheck`).

**Open.** That literal is [now checked](literal-operand-skips-domain-check.md), but a variable, a result and a trigger's assignment still give 23514 for such a value. Exempting them again needs a proof that
no other expression takes a domain without a check, and a miss would store a violating value.

**Cost.** None.

**Test.** `domain_copies.sql` and `domain_conversions.sql` in `internal/sql/testdata`, with outcomes recorded from PostgreSQL.
