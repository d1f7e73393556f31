# A COPY with an EXECUTE trigger blocked ADD COLUMN on every table

Found by an independent tester (a model), as a regression of [a fix for loads](../schema-changes/additive-schema-change-aborts-copy.md).

**Symptom.** `ADD COLUMN` and `CREATE INDEX CONCURRENTLY` waited on all tables, also on the temporary ones of other sessions, until the loader's transaction ended. Under overlapping loads of 3 s, an unrelated `ADD COLUMN` took 23 s.

**Cause.** A load whose routines had `EXECUTE` held every table of its database, and a hold outlasts its statement.

**Fix.** That is undone. Ending the holds with the statement was rejected, because unrelated changes would still wait for every running load.

**Cost.** Those changes again give 40001 to a load that reaches their table only through `EXECUTE`.

**Test.** `sim.TestLoadWithDynamicSQLHoldsNoUnrelatedTable`.
