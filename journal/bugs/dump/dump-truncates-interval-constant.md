# A dump truncated an interval constant to the fields of a column

Found by an independent tester (a model).

**Symptom.** With `duration interval hour to minute`, `CHECK (duration >= '90 seconds')` was printed with `'00:01:00'::interval hour to minute`, so
the restored check accepted other rows. The same held for `IN`, `BETWEEN`, index predicates, domain checks and `interval(0)`.

**Cause.** `formatOperation` printed the constant with the type of the column, modifier included. An operator's operand has no modifier.

**Fix.** It removes the domain and the modifier. Defaults keep the fields, as in PostgreSQL. Views, `CASE` and `COALESCE` print constants as typed, and
the other types never had their modifier printed.

**Test.** `TestPrintedIntervalOperands` and its variant on PostgreSQL.
