# One transient error hid a lifecycle rule that deletes the data

Found by an independent tester (a model). After one 503, `spate init` accepted a bucket with an expiry rule.
The converse, one-503-makes-controller-refuse-minio, was found by another tester (a model): one 503 from MinIO's health check made a controller exit with "upgrade the store".

**Cause.** Both requests took a failure for an answer: "no rules", and "several drives".

**Fix.** A transient error is retried like any other. 403, 404 and 501 still mean no rules, since the request needs a permission of its own.

**Cost.** A store that answers the lifecycle request with 500 for good is no longer accepted.

**Test.** `objstore.TestLifecycleRequestIsRetriedUnlessRejected`, `objstore.TestFailedHealthCheckOfMinIOIsNoEvidence`.
