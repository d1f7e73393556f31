# JOIN USING returned the converted side, with its modifier

Found by an independent tester (a model).

**Symptom.** The `int` 10 joined to the `numeric` 10.00 gave `10`. A `numeric(10,2)` joined to a `numeric` kept its scale.

**Cause.** The merged column was always the left value, and a conversion that changes no value kept the type of its argument.

**Fix.** An inner join takes a side that needs no conversion, and the column has the common type. Stored text of earlier releases [keeps its rule](../../decisions/binding-versions.md).

**Cost.** None.

**Test.** `in_list_types.sql` in `internal/sql/testdata`, and `TestGeneratedBindingsMatchPostgres`.
