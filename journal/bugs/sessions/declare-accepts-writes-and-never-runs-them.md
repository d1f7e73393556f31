# DECLARE and LOCK TABLE succeeded without an effect

Found by an independent tester (a model). `DECLARE` of a query that writes never ran it. A held cursor with `FOR UPDATE`, and `LOCK TABLE` outside a block, kept no lock.

**Cause.** None of them was checked.

**Fix.** They get the errors of PostgreSQL: 0A000, 42601 and 25P01.

**Cost.** A program that sent one of them now fails.

**Test.** `sim.TestStatementsThatWouldKeepNoEffectAreRefused`.
