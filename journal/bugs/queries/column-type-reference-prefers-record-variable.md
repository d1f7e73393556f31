# table.column%TYPE meant a field of a variable

Found by an independent tester (a model).

**Symptom.** Beside a row variable `rate`, `rate.amount%TYPE` had the scale of that row, and 0.0725 became 0.07. `name%ROWTYPE` failed for a table called `name`.

**Cause.** Variables were searched first, and a table was looked up as a type.

**Fix.** A relation precedes a row variable and a built-in type. Without such a relation, the field of a row variable is still accepted.

**Cost.** None.

**Test.** `variable_names.sql` in `internal/sql/testdata`.
