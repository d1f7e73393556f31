# One throttled upload made an idle cluster refuse every transaction

Found by an independent tester (a model). The store answered 503 SlowDown under the prefix of the next file of the only compute node, and clients paused for 6 s. Every statement then got 40001 until the fault ended. 0.5.0 does the same.

**Cause.** A failing request shows an unavailable store unless another of its operation has had a response within 2 s. An idle node sends no other PUT, and the proxy then sends it no transaction that would cause one.

**Fix.** Throttled uploads of files do not suffice while all are under one prefix. A second prefix, a log's write, and any other error or a timeout count as before, since those are also how the loss of the whole store begins.

**Rejected.** A probe under another name. Its success would hide a store that refuses only the names of logs.

**Cost.** If the whole store throttles while a node is idle with one upload, the node reports that only once another request fails, as it does without an upload.

**Test.** `objstore.TestThrottledUploadsOfOnePrefixAreNoOutage`.
