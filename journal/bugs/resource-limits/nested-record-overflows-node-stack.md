# A loop that nested a record ended every node

Found by an independent tester (a model).

**Symptom.** Comparing a record of 6,000,000 levels overflowed the stack.

**Cause.** The limit counted the fields of the static type, which `CASE` can reduce to `record`.

**Fix.** Arrays and records carry their bytes, element count and depth. The executor checks the result of every function, operator, cast and
constructor against the limits, in `runCall`. Assignments to record variables are checked too. More than 4,096 levels give `54001`. A shared part
counts once per use, so a record that doubles at each level gets `54000`.

**Cost.** None beyond that check.

**Test.** `TestRecordNestingIsLimited` in `sql`.
