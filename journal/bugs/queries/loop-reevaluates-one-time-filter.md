# A loop skipped rows once its body changed a setting of its condition

Found by an independent tester (a model). A loop over `... WHERE current_setting('app.mode') = 'idle'` whose body set that parameter ran 10 of 100 iterations in a transaction block, and 1 outside, without an error.
PostgreSQL evaluates a stable condition without columns once.

**Cause.** 1b5a083b made [such queries wait for their fetches](routine-cursors-read-ahead.md), and the condition was evaluated for each row.

**Fix.** cccaaada caches each such conjunct of `WHERE` and `HAVING` in the query of a loop or cursor. 3e41d9ac had repaired only a guard that is a stored routine.

**Cost.** None was measured.

**Test.** The calls of `count_iterations` in `internal/sql/testdata/routine_fetches.sql`, recorded from PostgreSQL.
