# strpos and replace matched case if only a later argument was citext

Found by an independent tester (a model). `strpos($1, word)` missed rows. PostgreSQL ignores case there.

**Cause.** The refusal of the overloads for `citext` looked only at the first argument.

**Failed.** Refusing these calls too [broke existing routines](../upgrades/upgraded-citext-routine-blocks-writes.md). Stored text was exempt,
so views and checks still matched case, also new ones.

**Fix.** A call whose first argument has no type ignores case, by the SQL definitions of PostgreSQL's extension. Printed definitions name
the extension's schema. A routine that an index calls keeps its earlier results, so that the entries stay consistent, and queries read no index
that can reach such a call. So do [the expressions of earlier versions](../upgrades/upgraded-citext-check-empties-restored-table.md).

**Rejected.** Rebuilding these indexes needs a new catalog format, and can find duplicates.

**Cost.** If `citext` is
installed, queries also ignore an index that calls one of these functions on an untyped literal and a `text` column, and one on a routine with dynamic SQL.

**Test.** `internal/sql/testdata/citext_arguments.sql`, with outcomes recorded from PostgreSQL, `TestIndexIgnoresCaseOfCitextArgument`,
`ddl.TestOldViewIgnoresCaseOfCitextArgument` and `ddl.TestPrintedCitextArguments`.

The overloads, like `=`, also apply [outside the search path](citext-ignores-case-outside-search-path.md).

**[Later fix](../../decisions/old-definitions.md).** Every such call ignores case, also under an index (`TestIndexIgnoresCaseOfCitextArgument`).
