# Every dump held a GRANT on pg_catalog

Found by an independent tester (a model).

**Symptom.** Restoring into Spate gave 0A000.

**Cause.** `pg_init_privs` was empty, so `pg_dump` took the initial privileges for a change.

**Fix.** It lists them.

**Cost.** None.

**Test.** `TestSystemTablesOrderAndFilterADump`.
