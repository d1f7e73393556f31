# DISCARD ALL committed the statements of an open pipeline

Found by an independent tester (a model). Sent as a Query message after an Execute without Sync, it committed that statement. PostgreSQL reports 25001 and rolls back.

**Cause.** Only an Execute message noticed that it followed another.

**Fix.** A Query message continues the implicit transaction block too, which also lets `SET LOCAL` and `DECLARE` run there. It costs nothing.

**Test.** `proxy/testdata/resets.txt`.
