# A body with SELECT * depended on a later column

Found by an independent tester (a model).

**Symptom.** A column that was added after a `RETURNS SETOF` function could not be dropped (2BP01) or change its type (0A000).

**Cause.** The star of such a body includes new columns, so that its rows keep matching the result type, and the compiler reports
them as used.

**Fix.** A routine records the first column that each table gains after it, and depends on none from there on.

**Rejected.** Ignoring every column of a star, which would let a drop change the rows of `SELECT DISTINCT *`.

**Cost.** One more field in the catalog.

**Test.** `ddl/testdata/stored_definitions.sql`, recorded from PostgreSQL.
