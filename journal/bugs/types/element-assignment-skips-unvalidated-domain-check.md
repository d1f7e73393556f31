# An assigned array element skipped a NOT VALID check

Found by the generated sessions that are compared with PostgreSQL 18, in 1 of 500. `ON CONFLICT DO UPDATE SET prices[1] = 2` succeeded, although 2 violated a `NOT VALID` check of the element's domain.
The upsert did not matter: `UPDATE` and `MERGE` did the same. No new value was stored.

**Cause.** The writer checks only a column that changes, and the stored element was already 2. The assignment of a whole column has a check of its own for that case; that of an element had none.

**Fix.** It has one too. A domain over an array is checked after the last assignment to its elements.

**Cost.** None.

**Test.** `domain_elements.sql` in `internal/sql/testdata`, recorded from PostgreSQL.
