# A rename in the body of a loop gave 55006

Found by an independent tester (a model). A migration looped over a table, and renamed it, a column, an index, a constraint or a label of its enum. `SET SCHEMA`, and any change under `FOR r IN EXPLAIN`, failed too. PostgreSQL accepts these.

**Cause.** 1b5a083b, the fix of [loops that read ahead](routine-cursors-read-ahead.md), held the tables of every loop, also of one that had read all its rows, and against more commands than PostgreSQL does.

**Incomplete attempt.** 7673abd6 allowed the renames. The tester still got 55006 under `EXPLAIN`, and for `DROP INDEX` and `RENAME VALUE` under a query with a stable call.

**Fix.** Since cccaaada, a query that has read all its rows holds no table, and a running one allows changes of an enum. f5923ffc allows `DROP INDEX`, because the entries last until the commit.

**Cost.** Once a query has read all its rows, `TRUNCATE` under its loop succeeds, where PostgreSQL gives 55006. Under one that is still running, `ALTER DOMAIN`, `DROP FUNCTION ... CASCADE` and replacing an indexed routine give 55006, where PostgreSQL accepts them (`sql.TestKnownBugRunningLoopRefusesChangesOfDomainsAndRoutines`).

**Test.** `internal/sql/testdata/routine_fetches.sql`, `sql.TestKnownBugTableCanBeChangedOnceLoopHasReadItsRows` and `sql.TestRunningLoopReadsAllRowsOfDroppedIndex`.
