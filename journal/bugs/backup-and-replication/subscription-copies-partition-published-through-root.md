# A subscription copied a partition that is published through its root

Found by an independent tester (a model). With two publications, a partition was required, copied and never updated.

**Cause.** `pg_publication_tables` evaluates each publication by itself, but the stream uses the topmost published ancestor.

**Fix.** A table with a listed ancestor in `pg_inherits` is omitted. `pg_get_publication_tables` does that only from version 16.

**Test.** `TestCopyFollowsSchemaChangesOfThePublisher`.
