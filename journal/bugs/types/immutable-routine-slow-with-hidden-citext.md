# citext outside the search path made every IMMUTABLE routine four times slower

Found by an independent tester (a model). 1,000,000 calls took 6.1 s instead of 1.4 s, and 7.8 s instead of 1.8 s for a routine in SQL. The routine did not have to use `citext`.

**Cause.** d36c29d7 gave such routines their own scope for `citext`. Entering and leaving it each cleared the cached namespace, so that was built twice for each call.

**Fix.** 01296a47 undid [that resolution of `citext`](citext-ignores-case-outside-search-path.md).

**Cost.** `citext` ignores case under every search path, unlike in PostgreSQL. The reference states that.

**Test.** None measures the time. `sql.TestKnownBugCitextIgnoresCaseOutsideSearchPath` asserts the restored comparison.
