# A stored value failed the NOT VALID check of its own domain

Found by a comparison with PostgreSQL 18. Copying, casting or passing such a value within its domain gave `23514`.

**Cause.** Spate checks a domain where a value is used, and PostgreSQL where it is converted.

**Fix.** A cast, an argument, a variable and a result of a routine skip the check if the value has the domain already. An `INSERT`, an `UPDATE` and a `MERGE` do so if it is a table column of
that domain, and no trigger changes it. The row that a trigger returns is checked only where it is stored; that check had made such rows impossible to update or delete.

**Kept.** Any other value is checked when it is stored, as the reference says. A type does not prove that its value was checked, since the functions of arrays and old views give values a domain without a
check, and refusing an invalid value is the smaller harm.

**Cost.** None.

**Test.** `domain_copies.sql` and `domain_conversions.sql` in `internal/sql/testdata`, with outcomes recorded from PostgreSQL.
