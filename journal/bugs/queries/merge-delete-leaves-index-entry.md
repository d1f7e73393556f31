# MERGE ... DELETE left an index entry

Found by an independent tester (a model). A trigger updated a row that the same `MERGE` then deleted. Index scans kept
returning it.

**Cause.** `newDeleter` removed the entries of the values that it had read, without the check for changes that
`newUpdater` has.

**Fix.** Both check, and raise 27000. The check compares stored forms, so it also sees a change of scale or case.

**Cost.** One more read per deleted row if the statement has a trigger or a volatile routine.

**Test.** `internal/sql/testdata/own_writes.sql`, with outcomes recorded from PostgreSQL.
