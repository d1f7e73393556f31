# A restore kept an index that was still being built

Found by an independent tester (a model). A backup taken during `CREATE INDEX CONCURRENTLY` restored an invalid index, which slowed writers, served no query,
and made a repeated `CREATE INDEX IF NOT EXISTS` do nothing.

**Cause.** The snapshot holds the published index, but no session of the new cluster resumes its build.

**Fix.** The restore drops such indexes [with the temporary schemas](backup-restores-session-locks.md), as `pg_dump` omits them. An index that an upgrade
made invalid stays, because it may still enforce uniqueness. Backups of f724672 and earlier mark both in the same way. No upgrade
invalidates an index without an expression or predicate, so such a one is dropped. Any other is kept, since dropping it could remove a unique constraint.

**Cost.** One schema change per unfinished index.

**Test.** `TestRestoreOmitsUnfinishedIndex`, `TestUnfinishedColumnIndexOfOldBackupIsDropped`. `sql.TestKnownBugUnfinishedIndexOfOldBackupIsKept` shows what remains.
