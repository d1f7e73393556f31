# USING INDEX renamed an index without its regclass literals

Found by an independent tester (a model). A view then gave 42P01.

**Cause.** The constraint set the name itself.

**Fix.** It uses the ordinary rename first. As in PostgreSQL, it also refuses an index with `NULLS FIRST`, a pattern class or another collation, and a primary key with `NULLS NOT DISTINCT`.

**Cost.** None.

**Test.** `ddl/testdata/restorable_definitions.sql`, recorded from PostgreSQL.
