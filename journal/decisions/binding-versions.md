# Stored text keeps the binding rules of its release

Subject: Catalog and schema

**Problem.** A definition is stored as text, and bound at each use. Several rules of the binder differed from PostgreSQL up to 0.5.0: the type of an `IN` list, of
`NULLIF` and of a `USING` column, overloads on domains, and the volatility of conversions through text. Correcting one changes what an existing index, check,
generated column or view computes.

**Options.**

- Correct the rule everywhere, and rebuild at the upgrade. The upgrade cannot tell which definitions change, because it has only the new binder. It would overwrite
  generated values, and a unique index or a check can fail on rows that were valid.
- Rewrite old text with explicit casts at the upgrade. That needs the old binder as well, and some rules have no spelling.
- Record the version of the rules in each expression, and keep both in the binder.

**Decision.** The third. `catalog.Expression.BindingVersion` is 0 in all released catalogs, so no upgrade step is needed. A rewrite of the text, as by a rename,
keeps it. So does `CREATE OR REPLACE` of a routine that a generated column can call, and of a view whose column types need it. Each corrected rule asks `usesOldBinding`. Fixes of the number of evaluations apply to all text, because no result of those can be stored in an index.

**Cost.** An old definition keeps its difference from PostgreSQL until it is created again, and a dump restores it with the new rules. A routine with a quoted body
gets the new rules, [unless an index or a generated column can call it](../bugs/upgrades/upgrade-rebinds-indexed-quoted-body.md).
