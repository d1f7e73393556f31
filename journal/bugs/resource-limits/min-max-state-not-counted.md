# The values of min and max did not count as statement memory

Found by an independent tester (a model).

**Symptom.** `max` over 40,000 groups with values of 32 KB took a 256 MiB node beyond 768 MiB.

**Cause.** The executor guessed from the name and result type of an aggregate whether its state grows. It left out `min`, `max` and `numeric` results,
and charged `any_value` for every input.

**Fix.** Each aggregate without a fixed state reports its size, and the statement is charged the change after each row. The size of a value includes
the digits of a large `numeric`.

**Cost.** Two more method calls per row for aggregates with a result of variable size.

**Test.** `TestAggregateStatesCountAsStatementMemory` in `sql`.
