# A rolled-back ALTER SEQUENCE rewound the sequence

Found by an independent tester (a model). After `CYCLE` or a reversed increment, `nextval` and `ROLLBACK`, the values 3 to 5
came again.

**Cause.** The uncommitted rules were applied to the committed counter, which commits separately.

**Fix.** Changed rules get a copy of the counter, made after [its blocks were taken
back](uncommitted-setval-repeats-values.md).

**Cost.** The values that such a transaction took are undone by its rollback, as in PostgreSQL.

**Test.** `sim.TestRolledBackSequenceRulesLeaveCounterUnchanged`.
