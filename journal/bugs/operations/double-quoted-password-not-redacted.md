# A wrongly quoted password appeared in the slow log

Found by an independent tester (a model).

**Symptom.** `CREATE ROLE ... PASSWORD "x"` was kept whole.

**Cause.** A text was cut only at its first string literal.

**Fix.** A statement that creates or alters a role is also cut after the keyword.

**Cost.** A `CREATE` or `ALTER` of another object can be cut too, if it has the same words.

**Test.** `TestRedact` in `internal/cluster/activity`.
