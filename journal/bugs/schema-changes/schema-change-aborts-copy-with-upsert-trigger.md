# A new column or concurrent index aborted a COPY whose trigger upserts

Found by an independent tester (a model). The `COPY` got 40001.

**Cause.** A load [holds](additive-schema-change-aborts-copy.md) the tables that its routines name. The search discarded all names of a text
that has the word `EXECUTE` or `DO`, as `ON CONFLICT DO` does.

**Fix.** It keeps them, and still reports that there may be others. The other users of `ListReachable` only become more cautious.

**Cost.** None.

**Test.** `sim.TestLoadHoldsTablesNamedBesideUpsertOrDynamicSQL`.
