# An IN list chose its type by slots, not by column references

Found by an independent tester (a model).

**Symptom.** In a check, generated column or index, `code IN (first_label, second_label)` was true for the `char(2)` value `'a'` and the `text` value `'a '`. In a query it was false, so a query through that index missed the row. In a subquery, `rate IN (outer.a, outer.b)` of `real` and `numeric` matched nothing, and constants of a merged subquery matched too much (in-list-of-outer-columns-uses-other-type).

**Cause.** PostgreSQL gives a common type to the items that name no column of their own query level. `newInList` took the items that read no slot. Stored columns are parameters, outer columns are slots, and merged constants are neither.

**Fix.** The binder counts the references to its own level while it binds each item. `VALUE` of a domain is no column. Stored text of earlier releases [keeps its rule](../../decisions/binding-versions.md). The planner now binds an old index by that rule too, so it does not take it for the expression of a query, and no rebuild is needed.

**Cost.** A query does not read an old index on such a list of mixed types.

**Test.** `in_list_types.sql` in `internal/sql/testdata`, and `TestGeneratedBindingsMatchPostgres`; `TestOldDefinitionsKeepTheirTypesAndOverloads`.
