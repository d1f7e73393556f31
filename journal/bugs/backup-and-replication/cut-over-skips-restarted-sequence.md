# The manual's cut-over left a restarted sequence at its start

Found by an independent tester (a model). After `ALTER SEQUENCE ... RESTART 5000` or `setval(..., false)` in PostgreSQL, the first `nextval` in Spate returned 1.

**Cause.** The manual copied `pg_sequences.last_value`, which is NULL until the next call of `nextval`.

**Fix.** It reads `last_value` and `is_called` from each sequence.

**Test.** `TestCutOverFromPostgresAndBack`.
