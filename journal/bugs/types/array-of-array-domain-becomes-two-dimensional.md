# ARRAY[...] of a domain over an array built two dimensions

Found by an independent tester (a model).

**Symptom.** `(ARRAY[outbound, inbound])[1]` was NULL, and `unnest` gave the elements of both lists.

**Cause.** The constructor took a domain over an array for a subarray.

**Fix.** It is an element, as in PostgreSQL. An array whose elements are arrays is not implemented, so it gets 0A000, like its type name. Stored text of earlier releases [keeps its rule](../../decisions/binding-versions.md).

**Cost.** Cast the elements to their base type for two dimensions.

**Test.** `TestArrayOfArrayDomainIsRefused`, and `domain_results.sql` in `internal/sql/testdata`.
