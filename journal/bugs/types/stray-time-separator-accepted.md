# A timestamp with a stray T was accepted

Found by an independent tester (a model). `2003-04-12 04:05:06T America/New_York` gave a value in place of `22007`.

**Cause.** `T` was skipped before any token with punctuation, which includes zone names.

**Fix.** It is skipped only before a digit.

**Test.** `internal/sql/testdata/datetime.sql`, with outcomes recorded from PostgreSQL.
