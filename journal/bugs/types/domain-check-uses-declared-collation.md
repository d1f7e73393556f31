# A domain's check used the collation of the domain

Found by an independent tester (a model).

**Symptom.** `text COLLATE "C" CHECK (VALUE = upper(VALUE))` accepted `é`, which PostgreSQL then refused in a restore.

**Cause.** `VALUE` had the type after the `COLLATE` clause.

**Fix.** It has the collation of the base type. Stored text of earlier releases [keeps its rule](../../decisions/binding-versions.md).

**Cost.** None.

**Test.** `domain_results.sql` in `internal/sql/testdata`.
