# A view that groups by a primary key could not be restored

Found by an independent tester (a model).

**Symptom.** `pg_dump` created the view before the key.

**Cause.** The view had no dependency on the key, and no rule that `pg_dump` could postpone.

**Fix.** Such a view has both.

**Cost.** None.

**Test.** `TestSystemTablesOrderAndFilterADump`.
