# ADD COLUMN aborted a COPY that reached the table through a cast to a domain

Found by an independent tester (a model), after [loads had begun to hold what their domains reach](additive-schema-change-aborts-copy.md).

**Symptom.** A check or a default of the loaded table had a cast to a domain, whose check called a routine that read another table. `ADD COLUMN` or `CREATE INDEX CONCURRENTLY` on that gave the load 40001.

**Cause.** The search followed the domains of columns, but of an expression's dependencies only the routines.

**Fix.** It follows every domain and composite type among the dependencies, with their base types and fields.

**Cost.** Those changes wait for such a load.

**Test.** `sim.TestLoadHoldsTablesThatItReachesIndirectly`.
