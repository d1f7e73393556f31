# Unsupported forms reported a missing table or type

Found by an independent tester (a model). `RETURNING old.x` in `MERGE` or in a routine gave 42P01, and an array of a domain over an array
42704. An upsert into a table named `excluded` read the existing row for `excluded.x`.

**Cause.** Those names were only absent from their scopes, and a lookup took the first relation with a name.

**Fix.** The first two give 0A000, and the last 42P09, as in PostgreSQL.

**Cost.** None.

**Test.** `TestUnsupportedFormsAreNotReportedAsUndefined` in `internal/sql`.
