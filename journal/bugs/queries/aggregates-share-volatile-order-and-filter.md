# Equal calls shared their volatile operands

Found by an independent tester (a model).

**Symptom.** Two `array_agg(n ORDER BY random())` gave the same shuffle, two random `FILTER` clauses the same sample, and two `unnest(ARRAY[gen_random_uuid()])` the same values (set-returning-calls-share-volatile-argument).

**Cause.** Aggregates, window functions and set-returning calls each had their own test for reusing an equal call, and each omitted some operands.

**Fix.** One test, `canShare`, covers the function and all operands. A key of `GROUP BY`, `ORDER BY` or `DISTINCT ON` still means the equal output.

**Cost.** None.

**Test.** `volatile_sharing.sql` in `internal/sql/testdata`, and `TestGeneratedBindingsMatchPostgres`.
