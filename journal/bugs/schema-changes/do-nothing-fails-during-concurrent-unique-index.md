# ON CONFLICT DO NOTHING gave 23505 during a concurrent build of a unique index

Found by an independent tester (a model). PostgreSQL skips the row.

**Cause.** Writers enforce an index that is being built, but it was no arbiter.

**Fix.** It is one for a clause without a conflict target. Its entries are incomplete but never stale, since a write with an earlier version
of the table cannot follow its publication. A duplicate of a row that has no entry yet is inserted and fails the build, as in PostgreSQL.

**Cost.** None.

**Test.** `sim.TestDoNothingSkipsDuplicateInUnfinishedIndex`.
