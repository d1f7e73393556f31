# ANALYZE failed on a lock of its own transaction

Found by an independent tester (a model). `SAVEPOINT; TRUNCATE; ROLLBACK TO; ANALYZE` gave 55P03.

**Cause.** `TRUNCATE` locks the stored statistics, which `ANALYZE` writes in a separate transaction.

**Fix.** If the record stays locked for 1 s, the sample serves only the node that took it.

**Cost.** Other nodes keep the older sample until it expires.

**Test.** `TestAnalyzeAfterRolledBackTruncation`.
