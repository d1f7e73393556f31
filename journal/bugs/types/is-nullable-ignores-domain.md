# is_nullable ignored the NOT NULL of a domain

Found by an independent tester (a model). `information_schema.columns` reported `YES` for such a column.

**Cause and fix.** It read only the column's flag. It also reads that of the column's own domain, and like PostgreSQL not those of its base domains.

**Test.** `sql/testdata/routine_results.sql`.
