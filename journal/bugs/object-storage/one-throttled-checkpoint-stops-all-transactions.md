# One throttled checkpoint made an idle cluster refuse every transaction

Found by an independent tester (a model), in the fix for [a throttled upload](one-refused-upload-stops-all-transactions.md). The throttled prefix was that of the next checkpoint. 0.5.0 does the same.

**Cause.** That fix exempted only the names of files, although throttling under one prefix shows nothing about the others for any name.

**Fix.** Throttled PUTs under a single prefix are no outage, with two exceptions. The cluster state and probes have no other prefix. The attempts for a segment or a body alternate between two prefixes, but are recorded under one name.
A slot that cannot reach its quorum has failing requests under two prefixes, so it still counts.

**Cost.** That of the earlier fix, for the further names.

**Test.** `objstore.TestThrottledUploadsOfOnePrefixAreNoOutage`.
