# A write committed to a table that a new one had hidden

Found by a developer (a model). With the search path `tenant, public`, a transaction inserted into `counters`. Another created
`tenant.counters` as a copy. Both committed, and the name then showed no such row.

**Cause.** A plan depended on the objects that it found, not on the absence of others.

**Fix.** Each schema and name hashes to an object without data. A lookup uses those of the schemas that it searched, also of missing ones,
and a call those of the whole path. A schema change writes the objects of the names that differ between its two catalogs, which covers
renames and moves of objects and schemas.

A lookup that skips an object for lack of `USAGE` also depends on every change of a schema or role, so in that one case a `GRANT` can abort it.

**Rejected.** One object per name or per schema: creating one tenant's tables would abort the transactions of others.

**Cost.** About two more IDs per name in a plan, and one deletion in the catalog's index per changed name.

**Test.** `sim.TestNameLookupIsValidated`, `sim.TestNameLookupIsValidatedAgainstGrantOfSchema`.
