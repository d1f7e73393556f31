# Assigning an unchanged value skipped a NOT VALID domain check

Found by a comparison with PostgreSQL 18. `SET price = -1` succeeded on a row that had -1. Conversely, an update of another
column failed if the domain was over `numeric`.

**Cause.** The writer checks only values that differ, and took all values of some types for different.

**Fix.** An assignment that converts to a domain with a `NOT VALID` check runs its constraints itself. The writer compares
stored forms.

**Cost.** Until it is validated, such a domain checks a changed value twice.

**Test.** `internal/sql/testdata/domains.sql`, with outcomes recorded from PostgreSQL.
