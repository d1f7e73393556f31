# The S3 client did not follow a 307

A known limit. It retried the same host until the DNS record of a new bucket had propagated.

**Cause.** The response was only classified as transient.

**Fix.** The request is sent again to the host in `Location`, if that belongs to Amazon S3 and no `--store-endpoint` is set. This has run only against an imitation.

**Cost.** None.

**Test.** `TestTemporaryRedirectIsFollowedOnlyWithinAmazonS3`.
