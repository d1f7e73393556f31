# ADD COLUMN aborted a COPY that reached the table through a trigger's condition or a row type

Found by an independent tester (a model), after [loads had begun to follow casts to domains](domain-cast-of-load-is-not-held.md).

**Symptom.** A domain's check read another table. The loaded table had a cast to the domain in a trigger's `WHEN`, or a cast to the row type of a table with a column of the domain. `ADD COLUMN` on the
table that was read gave the load 40001.

**Cause.** The search took only the function of a trigger, and followed composite types but not the row types of tables.

**Fix.** It follows both.

**Cost.** The change waits for such a load.

**Test.** `sim.TestLoadHoldsTablesThatItReachesIndirectly`.
