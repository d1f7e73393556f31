# PostgreSQL refused a printed BETWEEN on citext, and a printed grouped view

An independent tester (a model) saw each once, and a developer (a model) reproduced them.

**Cause.** `'x' BETWEEN word AND code` was printed with the operator of `citext` for both bounds, although `code` compares as `text`. With `public` in the search path,
`pg_get_viewdef` returned the stored text, whose projection hides the primary key that groups the other columns (42803).

**Fix.** Each bound gets its own operator. A grouped view with a projection is printed as for a dump.

**Cost.** The names in such a view are printed with their schema.

**Test.** `ddl/testdata/printed_comparisons.sql`, which `clients.TestAcceptedSchemasAreRestored` also restores.
