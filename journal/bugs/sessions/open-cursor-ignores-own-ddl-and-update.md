# A locking cursor ignored TRUNCATE and updates to the same values

Found by an independent tester (a model). It returned rows of a table that its transaction had truncated, and a row that
it had updated without changing a value.

**Cause.** Only the statements that had called a schema change kept it from their tables. An update that changes no
value writes nothing that the cursor could see.

**Fix.** The transaction lists its suspended cursors. A schema change of their tables gives 55006, and such updates are
recorded for them.

**Cost.** A locking or volatile cursor must be closed before its table is altered.

**Test.** `internal/proxy/testdata/locking_cursors.txt`, recorded from PostgreSQL.
