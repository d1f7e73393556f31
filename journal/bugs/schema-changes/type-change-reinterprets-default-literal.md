# A type change parsed a literal again

Found by an independent tester (a model).

**Symptom.** `bool DEFAULT 't'` became the text `t`.

**Cause.** The stored literal had no type.

**Fix.** A type change first casts the literals of the affected expressions to their old types.

**Cost.** None.

**Test.** `ddl/testdata/stored_definitions.sql`, recorded from PostgreSQL.
