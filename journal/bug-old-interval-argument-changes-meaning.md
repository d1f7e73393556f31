# A dump changed an earlier version's quoted interval argument

Found by an independent tester (a model). A view of d124d5a with `f('5')`, whose argument is a domain over `interval day`, returned `00:00:00` after an
upgrade, and `5 days` after `pg_dump` and a restore. A check with that call refused the rows of its table with 23514.

**Cause.** Since [new text uses the fields of the domain](bug-argument-ignores-interval-fields-of-domain.md), stored text and new text differ in meaning,
and the stored text was printed unchanged.

**Fix.** `ddl.qualifyTree` prints such an argument in its output format, `'00:00:05'`, in which no number depends on the fields.

**Open.** A quoted body is compiled as new text, so its `f('5')` gets PostgreSQL's meaning at the upgrade. An index on that routine keeps the entries of
the earlier value, and a lookup misses their rows. No code was tried: a routine does not record the version that created it, so its earlier meaning
needs a change of the stored format, and a dump prints a quoted body unchanged. Undoing the earlier fix would give every new call the wrong value again.

An argument with `COLLATE`, which another tester found, is still printed unchanged (`ddl.TestKnownBugPrintedOldIntervalArgumentWithCollationChangesValue`). No fix was tried.

**Tests.** `ddl.TestPrintedOldIntervalArguments`, `ddl.TestKnownBugOldIndexMissesRowWithIntervalArgumentInQuotedBody`.
