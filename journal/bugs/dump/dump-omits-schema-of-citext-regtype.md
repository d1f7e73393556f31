# A regtype value of citext is dumped without its schema

Found by an independent tester (a model). A default, check or view with `'citext'::regtype` was printed so under the empty search path of a dump, and PostgreSQL did not restore it. The values in a `regtype` column lack the schema too. 0.5.0 has both.

**Cause.** `citext` is implemented as a built-in type, and the output function of `regtype` prints those without asking the catalog.

**Failed attempt.** The output function asked the catalog for `citext` and its array, as for an enum. We took stored definitions for safe, because input still accepted the bare name. But they can use the output too, and [changed their meaning](../upgrades/citext-name-depends-on-search-path.md). It was undone.

**Fix, for definitions.** Only the environment that qualifies the constants of a definition adds the schema, through `types.BuiltinTypeNamer`.

**Open.** A value in a row is still dumped as `citext`, which Spate restores and PostgreSQL refuses. A fix must tell the output of a query from a conversion in a stored definition or its routines.
`pg_typeof` lacks the schema for the same reason. So does `pg_get_expr` under a search path that begins with `public`, where it returns the stored text.
`clients.TestAcceptedSchemasAreRestored` dumps what each script leaves, and failed on the two rows of this entry's new script. The script now deletes them at its end, so that test covers its definitions, and not the open case.

**Test.** `ddl/testdata/citext_regtype.sql`, recorded from PostgreSQL, `sql.TestKnownBugRegtypeValueOfCitextLacksSchema` and `sql.TestKnownBugCitextNameUnderDefaultPathLacksSchema`.
