# Some keywords could not be names

Found by an independent tester (a model). A column called `operator` could not be indexed, checked, selected or restored.

**Cause.** The parser library takes some unreserved keywords for syntax without looking ahead. Trying every keyword beside PostgreSQL found 18 more,
among them a column `exclude`, a schema `if` and a table `type` in `GRANT`. Its deparser also left the names of arguments, windows and `USING` aliases unquoted,
so a definition with `f("end" => 1)` gave 0A000.

**Fix.** After a syntax error, `parser.isMisreadName` quotes such names. `catalog.DeparseStatement` quotes the others.

**Tests.** `parser.TestParserAcceptsTheKeywordNamesOfPostgres`, and `ddl.TestKeywordsAsNamesInDefinitions`, which takes `-all-keywords`.
