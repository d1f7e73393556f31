# A dump changed an earlier version's quoted interval argument

Found by an independent tester (a model). A view of d124d5a with `f('5')`, whose argument is a domain over `interval day`, returned `00:00:00` after an
upgrade, and `5 days` after `pg_dump` and a restore. A check with that call refused the rows of its table with 23514.

**Cause.** Since [new text uses the fields of the domain](../types/argument-ignores-interval-fields-of-domain.md), stored text and new text differ in meaning,
and the stored text was printed unchanged.

**Fix.** `ddl.qualifyTree` prints such an argument in its output format, `'00:00:05'`, in which no number depends on the fields.

**Tests.** `ddl.TestPrintedOldIntervalArguments`.

**[Later fix](../../decisions/old-definitions.md).** Stored text uses the fields too, and the upgrade recomputes its results. That replaced the fix above, which missed quoted bodies and `COLLATE`.
