# An invalid storage parameter was stored

Found by an independent tester (a model).

**Symptom.** PostgreSQL refused the table in a dump.

**Cause.** Only `fillfactor` was validated.

**Fix.** Every parameter's name and range is.

**Cost.** None.

**Test.** `ddl/testdata/options.sql`, recorded from PostgreSQL.
