# A view compared a table with itself

Found by an independent tester (a model).

**Symptom.** `archive.orders.id = live.orders.id` was always true.

**Cause.** The schemas of column references were removed.

**Fix.** A relation that only its schema distinguishes gets an alias.

**Cost.** None.

**Test.** `ddl/testdata/stored_definitions.sql`, recorded from PostgreSQL.
