# A routine's search_path ignored $user

Found by an independent tester (a model). A function with `SET search_path = "$user", public` wrote to `public`.

**Cause.** Only the session's setting had `$user` replaced.

**Fix.** The path of a routine is resolved for the current role too.

**Cost.** None.

**Test.** `internal/sql/testdata/search_path.sql`, with outcomes recorded from PostgreSQL.
