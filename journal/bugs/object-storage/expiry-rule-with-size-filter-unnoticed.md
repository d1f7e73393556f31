# An expiry rule for large objects went unnoticed

Found by an independent tester (a model). Sorted files got an expiry date. Nothing logged it, `spate init` accepted the store, and `spate status` showed it in 2 of 10 runs.

**Cause.** Controllers saw only their own small objects. Compute nodes recorded the header without logging it, and the status took the first answer of any node.

**Fix.** The probe reads the bucket's rules and refuses one that can match an object of the cluster. Nodes log the fault after a checkpoint. Status and health prefer an unsafe answer to a healthy one.

**Rejected.** A large probe object would miss other sizes, and rules for a narrower prefix.

**Cost.** One GET at each start. Without `s3:GetLifecycleConfiguration` such a rule is only logged.

**Test.** `TestLifecycleRulesThatMatchSomeObjectsAreRefused`, `TestExpiryRuleOnMinIOIsRefusedAndReported`, `TestHealthNamesAnUnsafeStoreThatOneNodeHasSeen`.
