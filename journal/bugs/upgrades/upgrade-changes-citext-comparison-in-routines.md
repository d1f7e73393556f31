# Routines of 0.5.0 began to match the case of citext after the upgrade

Found by an independent tester (a model). With `citext` outside a routine's search path, `has_user('ann')` changed from true to false, and the update of a stored row gave 23514.
A client's 100 lookups in 100,000 rows took 12 s instead of 0.04 s. The upgrade logged nothing.

**Cause.** d36c29d7 compared such operands as `text`, as PostgreSQL does, also in routines that an earlier release had stored.

**Fix.** 01296a47 undid [that resolution of `citext`](../types/citext-ignores-case-outside-search-path.md).

**Cost.** `citext` ignores case under every search path, unlike in PostgreSQL. The reference states that.

**Test.** `sql.TestKnownBugCitextIgnoresCaseOutsideSearchPath`.
