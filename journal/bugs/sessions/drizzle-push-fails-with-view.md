# drizzle-kit failed on a database with a view

Found by an independent tester (a model).

**Symptom.** `push` and `pull` failed without a message.

**Cause.** Their query for each view calls `pg_tablespace_location`, which gave 0A000.

**Fix.** It returns the empty string, as PostgreSQL does for its built-in tablespaces.

**Second fix.** `pg_get_keywords`, which JDBC's `getSQLKeywords` calls, gave 0A000 too. It now lists the parser's keywords. That showed 11 keywords, such as `at` and `like`, that PostgreSQL accepts as labels without `AS` and the parser's library does not. After a syntax error, the parser now quotes those that end an output (`select.sql`).

**Tests.** `TestDefaultTablespaceHasEmptyLocation`, `TestKeywordsAreListedAsInPostgres`.
