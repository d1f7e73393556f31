# information_schema listed the constraints of inaccessible tables

Found by an independent tester (a model). A schema tool saw keys of tables that `tables` omitted.

**Cause.** Only three views tested privileges.

**Fix.** The views of constraints, sequences and schemas apply PostgreSQL's conditions.

**Cost.** None.

**Test.** `ddl/testdata/information_schema_privileges.sql`, recorded from PostgreSQL.
