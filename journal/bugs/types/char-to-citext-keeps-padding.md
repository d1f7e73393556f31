# A cast from char to citext kept the padding

Found by an independent tester (a model).

**Symptom.** Converted values no longer matched.

**Cause.** No cast was defined, so the output format was used.

**Fix.** `char`, `bool` and `inet` have the casts of PostgreSQL's extension.

**Cost.** None.

**Test.** `ddl/testdata/stored_definitions.sql`, recorded from PostgreSQL.
