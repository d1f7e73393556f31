# A stored value failed the NOT VALID check of its own domain

Found by a comparison with PostgreSQL 18. Copying, casting or passing such a value within its domain gave `23514`.

**Cause.** Spate checks a domain where a value is used, and PostgreSQL where it is converted.

**Fix, in part.** A cast, an argument of a routine, an `INSERT`, an `UPDATE` and a `MERGE` skip the check if the value is a table column of
the same domain. The row that a trigger returns is checked only where it is stored; that check had made such rows impossible to update or delete.

**Open.** The type of any other expression does not show that its value was checked: an assignment conversion and an inferred
parameter have the domain before any check. So the variables and results of routines, copies into a table with a
`BEFORE` trigger, values from subqueries that are not merged, and a column that an upsert copies in only one of its two branches keep the check.
`TestKnownBugStoredValueFailsUnvalidatedDomainCheck` shows it.

**Cost.** None.

**Test.** `internal/sql/testdata/domain_copies.sql`, with outcomes recorded from PostgreSQL.
