# A load delayed changes of a table with the same name in another schema

Found by an independent tester (a model). `CREATE INDEX CONCURRENTLY` and `ADD COLUMN` on `tenant_b.archive` waited for a load whose trigger wrote `tenant_a.archive`.

**Cause.** A load [holds](additive-schema-change-aborts-copy.md) the tables that its routines name, and names matched in all schemas.

**Fix.** Only `public` and the schemas count that are in the session's or a routine's search path, or that a reached text names. If a text mentions
`search_path`, or a routine's path has `$user`, all schemas still count. A hold only decides when a change commits, so a missed table would cost a 40001.

**Cost.** None.

**Test.** `sim.TestLoadHoldsOnlyTablesOfSchemasThatItCanName`, `sim.TestLoadHoldsTableOfPathThatItsTriggerSets`.
