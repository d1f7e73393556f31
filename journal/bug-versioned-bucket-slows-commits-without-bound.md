# Commits slowed without bound on a versioned MinIO bucket

Found by an independent tester (a model), in [the head of the log](bug-log-has-no-head-object.md). The rate fell from 261 to 48 commits/s in 7 minutes.

**Cause.** Each update of a head added a version, and MinIO rewrites the list of a key's versions at every PUT.

**Fix.** After a successful update, the client deletes the version with the ETag that it has replaced, by its ID. That version cannot be the current one. After a 412 it asks for the current version,
because hedges otherwise left about one version in a hundred.

**Rejected.** Refusing versioned buckets: existing clusters use them.

**Cost.** One DELETE per update on such a bucket, and the permission `s3:DeleteObjectVersion`. Without it, or under Object Lock retention, the node logs a warning and
versions still accumulate. So does each version whose DELETE fails, until the bucket's rule expires it.

**Test.** `TestOnlyTheReplacedVersionIsDiscarded`.
