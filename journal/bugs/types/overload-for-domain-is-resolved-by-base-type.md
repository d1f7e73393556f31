# Overload resolution ignored domains

Found by an independent tester (a model).

**Symptom.** `round(amount)` called the built-in function although `round(price)` took its domain. A plain `numeric` preferred an overload for a domain to one for `double precision`.

**Cause.** Candidates were matched and hidden with `Type.Is`, which compares base types.

**Fix.** A declared domain matches exactly only a value of that domain, and is neither the base type of a value nor a preferred type. `Type.Is` is unchanged. Stored text of earlier releases [keeps its rule](../../decisions/binding-versions.md).

**Cost.** None.

**Test.** `overloads.sql` in `internal/sql/testdata`, and `TestGeneratedBindingsMatchPostgres`.
