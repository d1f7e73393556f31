# A later referential action repaired an invalid SET DEFAULT

Found by generated sessions. If the default was the key being removed, a second foreign key's cascade, or a later statement under a deferred constraint, could repair the row.
PostgreSQL gives 23503, and so did Spate once the statement's events had spilled.

**Cause.** The check that the removed key is no longer referenced was queued like that of `NO ACTION`. PostgreSQL runs it as a part of the action, which is never deferred.

**Fix.** `runIndependentActions` runs it for each removed key that had a child.

**Cost.** One more read for a `SET DEFAULT` that changes rows.

**Test.** The last statements of `internal/sql/testdata/change_order.sql`.
