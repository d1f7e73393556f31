# A routine rejected the NULL of an outer join under a NOT NULL domain

Found by an independent tester (a model). Passing or returning such a NULL, or the row of an empty `SELECT INTO`, gave 23502.

**Cause.** A routine checked every argument and result. PostgreSQL checks only conversions.

**Fix.** A NULL is checked where an argument or result of another type is converted to the domain.

**Rejected.** Moving the checks of all values there: a conversion that was overlooked would admit any invalid value.

**Cost.** One more comparison per converted argument; not measured.

**Test.** `internal/sql/testdata/domain_nulls.sql`, with outcomes recorded from PostgreSQL.
