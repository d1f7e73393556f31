# A domain whose CHECK cast to itself ended every node

Found by an independent tester (a model).

**Symptom.** `SELECT 1::quantity` overflowed the stack.

**Cause.** Only routines counted their depth, but a constraint is a program too.

**Fix.** Each program has an estimate of its stack, from its nesting, operators and slots. The programs that run within each other may use as much as
the statement memory, at most 128 MiB, and get `54001` beyond it. All but the first MiB is reserved from the memory that statements share. Each check
of a domain also checks the context.

**Cost.** None.

**Test.** `TestStackDepthIsLimited` in `sql`.
