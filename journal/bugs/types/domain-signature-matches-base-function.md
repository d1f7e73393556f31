# A signature with a domain matched the function of its base type

Found by an independent tester (a model).

**Symptom.** `CREATE OR REPLACE FUNCTION f(domain)` replaced `f(int)`, and `DROP FUNCTION f(domain)` dropped it.

**Cause.** Signatures were compared by base types, as calls are.

**Fix.** The replacement gives 0A000, because the two cannot coexist. `DROP` and `ALTER` give 42883.

**Cost.** None.

**Test.** `TestRareConstructsReportFeatureNotSupported`, `ddl/testdata/domains.sql`.
