# A row that an index converts to a stricter domain could not be deleted

Found while testing [casts to domains in indexes](bug-domain-cast-not-immutable.md). After `ALTER DOMAIN ... ADD CHECK`, correcting or deleting a row
gave 23514 if an index passed its old value to a parameter of that domain.

**Cause.** To remove an entry, Spate computes the key of the old row, which PostgreSQL never does. That ran the domain's present constraints.

**Fix.** After such a violation, or any other error that a check can raise (an independent tester, a model, found those), the old key is computed again without them. They cannot change a value, except in the body of a routine that catches the
error, so bodies have their checks from the first exception block on.

**Open.** A conversion in or after such a block still fails if nothing catches it. The old key would need the constraints of the time of the insertion.
For the same reason, a routine that catches the violation changes its value, and is not immutable. `DELETE` then leaves the entry, and a query that reads only
the index returns the deleted row, which PostgreSQL does not (`sql.TestKnownBugIndexOnRoutineThatCatchesViolationKeepsDeletedRow`). No fix was tried.

**Cost.** A second evaluation, only for those rows.

**Test.** `ddl/testdata/indexes_on_domains.sql`, with outcomes recorded from PostgreSQL. `sql.TestKnownBugIndexedRoutineWithHandlerBlocksDelete` shows what is open.
