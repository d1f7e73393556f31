# An upsert evaluated each check three times

Found by an independent tester (a model). A check whose function has side effects ran three times per row, and its first
error was ignored.

**Cause.** Staging, the search for a conflict and the insertion each checked the row.

**Fix.** Only the first of them does, and staging keeps the error of a row.

**Cost.** None.

**Test.** `internal/sql/testdata/own_writes.sql`, with outcomes recorded from PostgreSQL.
