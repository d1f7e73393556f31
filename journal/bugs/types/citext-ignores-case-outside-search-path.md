# citext ignored case outside the search path

Found by an independent tester (a model). With the extension's schema not in the search path, `word = 'A'` matched `a`. PostgreSQL compares as `text` there.

**Cause.** The comparisons of `citext` are built in, and the binder discarded an operator's qualifier.

**Fix.** In a statement or a quoted routine body, an operator, `min`, `max` or caseless function that cannot reach the extension's schema converts its `citext` operands to `text`.

**Deliberately not changed.** Three kinds of code still ignore case:

- A view, check, default, index expression or `RETURN` body. A restore runs with an empty path, and `IS DISTINCT FROM`, `NULLIF` and `USING` cannot be qualified, so PostgreSQL
  silently changes their meaning when it restores its own dump.
- An `IMMUTABLE` routine without `SET search_path`, with those that it calls. An index or a generated column would store results that depend on the writer's path.
  The first attempt exempted only the `pg_catalog` path under which a query computes index keys again, and missed that writers use their own.
- A routine from before 0.6.0 whose results an index or a generated column stores.

**Regression.** An independent tester (a model) found that `ON CONFLICT ... WHERE status = 'active'` then missed the index with that predicate. A conflict target is now bound like a definition.

**Cost.** As in PostgreSQL, such a comparison cannot use an index on the column.

**Test.** `internal/sql/testdata/citext_search_path.sql`, recorded from PostgreSQL, and `sql.TestDefinitionsIgnoreCaseOfCitextOutsideSearchPath`.
