# INSERT ... SELECT evaluated its list in the order of the table

Found by an independent tester (a model). `SELECT nextval(), currval()` stored the previous row's value.

**Cause.** The expressions were arranged by column position before they were evaluated.

**Fix.** If one is volatile, a query or a `VALUES` list of several rows is evaluated from left to right, and then the
defaults.

**Cost.** None.

**Test.** `internal/sql/testdata/rewrites.sql`, with outcomes recorded from PostgreSQL.
