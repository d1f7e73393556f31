# NULLIF(timestamp, timestamptz) returned timestamptz

Found by an independent tester (a model).

**Symptom.** `AT TIME ZONE` of the result converted in the opposite direction.

**Cause.** The result was the operand after its conversion for `=`. PostgreSQL has an operator for that pair, and converts nothing.

**Fix.** The result is the first argument, as it was for `date`. Stored text of earlier releases [keeps its rule](../../decisions/binding-versions.md).

**Cost.** None.

**Test.** `in_list_types.sql` in `internal/sql/testdata`.
