# A regclass default made a load hold a table that it never used

Found by an independent tester (a model). The loaded table had `DEFAULT 'offers'::regclass`, and a column of `offers` had a domain whose check read another table. `ADD COLUMN` on that waited until the `COPY` ended. It did not in 0.5.0.

**Cause.** Once [it followed row types](trigger-condition-domain-of-load-is-not-held.md), `listSourcesOfRoutines` took every dependency on a table for a use of its row type. A stored expression does not record why it has a dependency.

**Fix.** A cast names its type with an identifier, and a `regclass` constant with a literal, so the search follows a table or view only if an identifier of the expression names it or its array type. Routines supply their own argument and result types.

**Open.** A column with the table's name, in the same expression, still causes the wait, as the tester confirmed. A fix needs the syntax tree instead of the identifiers; none was tried.

**Test.** `sim.TestRegclassDefaultMakesLoadHoldNoTable`; `sim.TestLoadHoldsTablesThatItReachesIndirectly` has an expression with both uses. `sim.TestKnownBugColumnNamedLikeRegclassTargetMakesCopyHoldUnusedTable` shows the open case.
