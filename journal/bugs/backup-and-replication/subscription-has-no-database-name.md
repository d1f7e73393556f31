# Stored code in a subscription had no database name

Found by `TestCopyFollowsSchemaChangesOfThePublisher`, which stops the copy with an advisory lock in a default. The copy passed the lock, and the test had passed only when its poll came in time.

**Cause.** The worker's session had the OID of its database, but not the name, which is part of an advisory lock's key and the result of `current_database()`.

**Fix.** It has both.

**Test.** That test.
