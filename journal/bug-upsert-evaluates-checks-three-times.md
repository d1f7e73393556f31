# An upsert evaluated each check three times

Found by an independent tester (a model). A check whose function has side effects ran three times per row, and its first
error was ignored.

**Cause.** Staging, the search for a conflict and the insertion each checked the row.

**Fix.** The insertion does not check it again. A table whose check reaches a volatile routine that uses a table or
sequence is not staged, and staging keeps the error of a row.

**Cost.** Such an upsert makes one read per row.

**Test.** `internal/sql/testdata/own_writes.sql`, with outcomes recorded from PostgreSQL.
