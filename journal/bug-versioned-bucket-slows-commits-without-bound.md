# Commits slowed without bound on a versioned MinIO bucket

Found by an independent tester (a model), in [the head of the log](bug-log-has-no-head-object.md). The rate fell from 261 to 48 commits/s in 7 minutes.

**Cause.** Each update of a head added a version, and MinIO rewrites the list of a key's versions at every PUT.

**Fix.** After a successful update, the client deletes the version with the ETag that it has replaced, by its ID. That version cannot be the current one. The rate then held for the 4 minutes that were measured.

**Rejected.** Refusing versioned buckets: existing clusters use them.

**Cost.** One DELETE per update on such a bucket, and the permission `s3:DeleteObjectVersion`. Without it, or under Object Lock retention, the node logs a warning and
versions still accumulate.

**Remains.** About one version in a hundred stays until the bucket's rule expires it: 150 bytes of metadata a second instead of 19,000, so a busy node on MinIO
would reach the same slowdown after about 15 hours. The cause is unknown. Asking for the current version after a 412, in case a reply was lost, changed nothing and was removed.

**Test.** `TestOnlyTheReplacedVersionIsDiscarded`.
