# An open transaction kept SET ROLE after a revocation

Found by an independent tester (a model).

**Symptom.** After `REVOKE`, `DROP ROLE` or `NOSUPERUSER`, an open transaction under `SET ROLE` read a later row, deleted it and
committed.

**Cause.** Statements depended on the current role, but not on the session's role or the memberships between the two.

**Fix.** Each statement under `SET ROLE`, and `SET ROLE` itself, depends on every role that the session's role can set.
A statement that reads or signals other sessions also requires the latest version of its role.

**Cost.** A change of one of those roles retries or fails such a transaction.

**Test.** `TestOpenTransactionLosesRevokedRole` and `TestOpenTransactionOfDemotedSuperuserReachesNoOtherSession` in `internal/proxy`.
