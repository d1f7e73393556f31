# Sessions with equal PIDs cannot be signaled

Found by a review (a model) of the promise that signals work through any proxy. It was not seen on a real cluster.

**Symptom.** `pg_cancel_backend` and `pg_terminate_backend` give 55000 for a PID that sessions on two proxies have.

**Cause.** Each proxy counts PIDs from a random one of 2^31, without asking the others, so their ranges can overlap. The functions refuse, because they could signal the wrong session.

**Open.** No fix was attempted. Unique PIDs need ranges that the cluster assigns to proxies.

**Test.** `TestKnownBugSessionsWithEqualPIDsCannotBeSignaled`, whose list of sessions is a stub, because a test cannot choose the first PID of a proxy.
