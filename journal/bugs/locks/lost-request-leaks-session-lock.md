# A lost request left a session-level advisory lock that no session held

Found by an independent tester (a model). A node was killed during a request that had taken the lock. However much later, `pg_try_advisory_lock` returned false until 5 s after its first attempt.

**Cause.** The grant is committed during the statement, but the proxy learns of it from the reply. Only the session's next request for that key replaced it, and the expiry starts when another session asks.

**Fix.** The token of a grant is a function of its key, the session and the generation of the request. So after a lost call, the proxy has any node scan the grants and delete those of that generation.
It excepts the locks that the session holds, which include those of a commit that the lookup has found. One call covers all sessions that have lost a request meanwhile.

**Rejected.** Deleting a grant at once if its proxy never confirmed it. The confirmation would have to be durable before the client sees the result, which is a second storage round for every lock.

**Cost.** A new call, and a scan of the grants, after a lost request. If it fails for 10 s, the lock expires as before.

**Test.** `sim.TestLostRequestLeavesOnlyEarlierSessionLocks`.
