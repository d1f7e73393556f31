# CASE, IN and BETWEEN compared composite values field by field

Found by an independent tester (a model).

**Symptom.** `CASE (tier, promotion) WHEN ('gold'::text, NULL::text)` never matched, so a ticket got the `ELSE` price.

**Cause.** Any two row constructors were compared field by field. PostgreSQL does that only where both are written as the operands of one operator.

**Fix.** The operand of `CASE`, a list of a named composite type and a cast bound of `BETWEEN` compare whole values. Stored text of earlier releases [keeps its rule](../../decisions/binding-versions.md).

**Cost.** As in PostgreSQL, the fields of such rows must have equal types.

**Test.** `in_list_types.sql` in `internal/sql/testdata`, and `TestGeneratedBindingsMatchPostgres`.
