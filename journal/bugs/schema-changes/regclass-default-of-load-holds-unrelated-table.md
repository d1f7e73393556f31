# A regclass default makes a load hold a table that it never uses

Found by an independent tester (a model). The loaded table has `DEFAULT 'offers'::regclass`, and a column of `offers` has a domain whose check reads another table. `ADD COLUMN` on that waits until the `COPY` ends. It did not in 0.5.0.

**Cause.** By reading: since [it follows row types](trigger-condition-domain-of-load-is-not-held.md), `listSourcesOfRoutines` takes every dependency on a table for a use of its row type.

**Open.** No fix was tried. The earlier one stays, because a wait is better than an aborted load.

**Test.** `sim.TestKnownBugRegclassDefaultMakesCopyHoldUnusedTable`.
