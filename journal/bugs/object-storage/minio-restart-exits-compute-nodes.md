# A graceful restart of MinIO ended compute nodes

Found by an independent tester (a model). A node with a slot in flight exited with `HTTP 499 ClientDisconnected`. An exceeded bucket quota did the same.

**Cause.** Every unlisted 4xx was `ErrRejected`, and any error ended the log.

**Fix.** 499 is transient, and a quota error means a full store. A log retries every other refusal too, with the same bytes, and reports it as unavailable storage. Only a seal, a reverted history or an oversized body ends it.

**Rejected.** Listing more status codes leaves the next one fatal.

**Cost.** A node with wrong permissions stalls until the controller seals it.

**Test.** `TestLogOutlastsRefusals`.
