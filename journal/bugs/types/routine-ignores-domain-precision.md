# Routines ignored the precision of a domain

Found by an independent tester (a model). A function that returns a domain over `numeric(10, 2)` stored 3.7981 in a
`numeric(10, 2)` column.

**Cause.** Arguments and PL/pgSQL results lost their modifier, also that of a domain, while the declared type kept it.
Later casts were therefore skipped.

**Fix.** `Type.WithoutOwnModifier` keeps the modifier of a domain, and calls convert their arguments to it.

**Cost.** None.

**Test.** `internal/sql/testdata/domains.sql`, with outcomes recorded from PostgreSQL.
