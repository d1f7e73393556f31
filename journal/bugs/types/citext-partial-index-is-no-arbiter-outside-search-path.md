# ON CONFLICT missed a partial index on citext outside the search path

Found by an independent tester (a model). With `citext` in a schema that the path lacked, `ON CONFLICT (id) WHERE status = 'active'` gave 42P10, although a unique index had the same predicate.

**Cause.** d36c29d7 compared such operands as `text` in statements, but not in stored definitions, so the same text bound to different operators.

**Fix.** 01296a47 undid [that resolution of `citext`](citext-ignores-case-outside-search-path.md).

**Cost.** `citext` ignores case under every search path, unlike in PostgreSQL. The reference states that.

**Test.** `sql.TestKnownBugCitextIgnoresCaseOutsideSearchPath` asserts the restored comparison. It has no upsert.
