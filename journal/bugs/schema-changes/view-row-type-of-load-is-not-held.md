# A load did not hold a table that it reached through a view's row type

Found by an independent tester (a model). The loaded table had `CHECK (ROW(id)::offers IS NOT NULL)`, and a column of the view `offers` had a domain whose check read another table. `ADD COLUMN` on that committed, and the `COPY` got `40001`.

**Cause.** `listSourcesOfRoutines` followed the row types of tables and composite types, but not of views.

**Fix.** One case follows the fields of all three.

**Cost.** The change waits for such a load.

**Test.** `sim.TestLoadHoldsTablesThatItReachesIndirectly`.
