# A cascade deleted rows that a trigger had moved

Found by an independent tester (a model). A `BEFORE DELETE` trigger gave the siblings of a row another parent, and the
cascade deleted them all the same.

**Cause.** The action read the latest version of each child, and assumed that it still referenced the parent.

**Fix.** An action that can run a routine handles one parent row at a time, and raises 27000 for a child that has
changed since its scan, as PostgreSQL does. That includes a changed primary key, which left an orphan.

**Cost.** One more read per child row of such a table.

**Test.** `internal/sql/testdata/own_writes.sql`, with outcomes recorded from PostgreSQL.
