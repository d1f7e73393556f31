# UPDATE and DELETE saw the writes of their own routines

Found by a comparison with PostgreSQL 18. A statement changed a row that a trigger or function of the same statement had
updated, or skipped one that it had deleted. PostgreSQL gives `27000`.

**Cause.** The locking read saw the statement's own writes, so the later comparison with the stored row found no difference.

**Fix.** The locking read hides them, as every other read does. That also removes the second read of a row that is locked by
its key.

**Cost.** Such statements fail, and must be split.

**Test.** `internal/sql/testdata/change_order.sql`, with outcomes recorded from PostgreSQL.
