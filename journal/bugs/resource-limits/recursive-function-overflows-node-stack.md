# A recursive function with nested subqueries ended every node

Found by an independent tester (a model).

**Symptom.** A function with 240 nested subqueries that called itself overflowed the stack.

**Cause.** The limits of 1,000 levels and 1,000 calls were independent, and their product exceeds Go's limit on a stack.

**Fix.** Each program has an estimate of its stack, from its nesting, operators and slots. The programs that run within each other may use as much as
the statement memory, at most 128 MiB, and get `54001` beyond it. All but the first MiB is reserved from the memory that statements share.

**Cost.** On a node of 128 MiB, a large function may get `54001` before 1,000 calls.

**Test.** `TestStackDepthIsLimited` in `sql`.
