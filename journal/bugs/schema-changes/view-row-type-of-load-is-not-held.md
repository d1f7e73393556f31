# A load does not hold a table that it reaches through a view's row type

Found by an independent tester (a model). The loaded table has `CHECK (ROW(id)::offers IS NOT NULL)`, and a column of the view `offers` has a domain whose check reads another table. `ADD COLUMN` on that commits, and the `COPY` gets `40001`.

**Cause.** By reading: `listSourcesOfRoutines` follows the row types of tables and composite types, but not of views.

**Open.** No fix was tried.

**Test.** `sim.TestKnownBugAddColumnAbortsCopyThatCastsToRowTypeOfView`.
