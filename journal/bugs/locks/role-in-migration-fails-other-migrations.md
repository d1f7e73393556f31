# A migration that created a role failed the migrations of other databases

Found by an independent tester (a model), as a regression of [the check before the join lock](commit-recheck-blocks-all-databases.md).

**Symptom.** One database ran migrations that create a table and a role. Of the migrations of three others, which read `pg_class`, 72 of 164 got 40001 at `COMMIT`.

**Cause.** A commit checked its reads of system tables and then queued for the join lock, so each role that committed ahead of it failed it. That cost had been accepted without measuring its rate.

**Fix.** The commit checks again under the lock, but starts no check once both passes together have taken 250 ms. Validation refuses each outdated read that it has omitted, so the bound decides only
between a commit and 40001. A deadline on the context was rejected: a cancelled evaluation might compare as equal.

**Cost.** The join lock is held for up to 250 ms and one check longer. A migration whose checks take longer still gets 40001.

**Test.** `sim.TestCommitRepeatsCatalogReadsAfterWaitForJoinLock`.
