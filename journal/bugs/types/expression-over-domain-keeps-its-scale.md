# A result lost its domain but kept the scale, or lost a domain that PostgreSQL keeps

Found by an independent tester (a model).

**Symptom.** `CREATE TABLE AS SELECT NULLIF(amount, 0)` over a domain of `numeric(10,2)` rounded 0.0725 to 0.07. `CREATE TABLE AS SELECT raw::positive` accepted -1 later (create-table-as-drops-domain).

**Cause.** A domain is a mark on its base type. Removing the mark kept the modifier. A new table or view removed it from every computed column, because some expressions kept it wrongly.

**Fix.** A result that loses its domain loses the modifier, and a table or view takes the type of each output as it is. Stored text of earlier releases [keeps its rule](../../decisions/binding-versions.md).

**Cost.** None.

**Test.** `domain_results.sql` in `internal/sql/testdata`, and `TestGeneratedBindingsMatchPostgres`.
