# Commits slowed without bound on a versioned MinIO bucket

Found by an independent tester (a model), in [the head of the log](../log-and-files/log-has-no-head-object.md). The rate fell from 261 to 48 commits/s in 7 minutes.

**Cause.** Each update of a head added a version, and MinIO rewrites the list of a key's versions at every PUT.

**Fix.** After every 32 updates, the client lists the key's versions and deletes the noncurrent ones in one request. In 3 minutes the key's metadata
stayed between 3 and 14 kB, at about 300 commits/s.

**Failed attempt.** Deleting each replaced version by the ID from its PUT left about one in a hundred: the metadata grew steadily, to 18 kB in the same time.
A cancelled hedge or a lost response creates a version whose ID nobody learns, a failed DELETE was not repeated, and one rejection stopped all of them. Which
of these left the most was not measured; the listing covers each.

**Rejected.** Refusing versioned buckets: existing clusters use them.

**Cost.** Two requests per 32 updates on such a bucket, and the permissions `s3:ListBucketVersions` and `s3:DeleteObjectVersion`.

**Second fix.** Without those permissions, or under Object Lock retention, versions still accumulated. `spate init` and `spate dev` now replace a probe object
and refuse to create a cluster unless they can delete its earlier version.

**Open.** A bucket that gets such a setting later, or had it before the upgrade, still slows down, and its nodes log a warning. A controller that refused it would
end all failovers. Moving the head to a new key every few hundred updates would change the fencing protocol.

**Tests.** `TestAllNoncurrentVersionsAndNoOthersAreDiscarded`, `TestInitRefusesBucketWithUndeletableVersions`, and `TestKnownBugUndeletableVersionsAccumulate` for the rest.
