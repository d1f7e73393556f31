# An untyped value that took a domain lacked its modifier

Found by an independent tester (a model).

**Symptom.** `$1::seat_code`, for a domain over `varchar(3)`, stored `ABC` for `ABCDEF`. `prices = $1`, for an array of a `numeric(10,2)` domain, did not match the value that the same parameter had stored (untyped-value-beside-domain-array-is-not-rounded).

**Cause.** In PostgreSQL the input function of a domain applies its modifier as an assignment does. Parameters, array elements and polymorphic arguments kept that modifier only for domains over `interval`.

**Fix.** They keep it for every domain, and so does a polymorphic result. Stored text of earlier releases [keeps its rule](../../decisions/binding-versions.md), except that an array literal with too long an element gives 22001.

**Cost.** None.

**Test.** `TestParameterHasModifierOfItsDomain`, and `domain_inputs.sql` in `internal/sql/testdata`.
