# A view that groups by a primary key could not be restored

Found by an independent tester (a model).

**Symptom.** `pg_dump` created the view before the key.

**Cause.** The view had no dependency on the key, and no rule that `pg_dump` could postpone.

**Fix.** Such a view has both.

**Cost.** None.

**Test.** `TestSystemTablesOrderAndFilterADump`.

**A limit of `pg_restore`.** An independent tester (a model) lost a column default that calls a routine whose standard body groups by a primary key. It happens
with `pg_restore --jobs`, which runs the default in its first pass, and also between two PostgreSQL 18 databases. `psql` restores both dumps whole.
