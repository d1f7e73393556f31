# drizzle-kit failed on a database with a view

Found by an independent tester (a model).

**Symptom.** `push` and `pull` failed without a message.

**Cause.** Their query for each view calls `pg_tablespace_location`, which gave 0A000.

**Fix.** It returns the empty string, as PostgreSQL does for its built-in tablespaces.

**Open.** `pg_get_keywords`, and so JDBC's `getSQLKeywords`, gives 0A000. No fix was tried.

**Tests.** `TestDefaultTablespaceHasEmptyLocation`, `TestKnownBugKeywordListIsUnsupported`.
