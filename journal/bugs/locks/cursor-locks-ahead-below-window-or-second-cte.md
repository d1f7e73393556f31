# A cursor locked ahead below a window function, and below a second WITH query

Found by an independent tester (a model), after [the fix for a locking `WITH` query](cursor-over-locking-cte-returns-unlocked-rows.md). The first fetch locked all 60 rows. After a `ROLLBACK TO`, the later
fetches returned them without a lock.

**Cause.** A window function, and a materialized `WITH` query that was not volatile itself, read all their input first.

**Fix.** In a cursor, every `WITH` query of a volatile statement runs one row at a time.

In a cursor, a window without `PARTITION BY` and `ORDER BY` emits each row once it has the last row that the result needs: the target of `lead` or `lag`, the row of `first_value` or `nth_value`,
or the end of a `ROWS` frame. A first version streamed only the functions that need no later row, which left the symptom below `lead`. Two details mattered:

- Each function had its own operator, so two calls of `lead` would have read two rows ahead, where PostgreSQL reads one. Adjacent ones now share an operator.
- Emitting an earlier row overwrites the slots of the latest, which a join below still needs. They are restored.

**Wrong guess.** That a window with keys must stream over ordered input. PostgreSQL 18 never takes locked rows as ordered, so it sorts them, and its first fetch locks all too.

**Cost.** None measured.

**Test.** `sim.TestCursorLocksRowsOfWithQueryAtTheirFetch`, `sim.TestCursorLocksRowsBelowWindowAtTheirFetch`, `sim.TestCursorLocksOnlyRowsThatItsWindowsNeed`.
