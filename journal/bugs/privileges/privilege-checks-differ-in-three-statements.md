# Three statements checked other privileges than PostgreSQL

Found by an independent tester (a model).

**Symptom.** `information_schema.views` listed inaccessible views, `LEAKPROOF` needed no superuser, and `MERGE` always needed
`SELECT`.

**Cause.** Two checks were missing, and one was too coarse.

**Fix.** All three follow PostgreSQL.

**Cost.** None.

**Test.** `TestSystemTablesOrderAndFilterADump`, `ddl/testdata/owner_context.sql`.
