# WHEN OTHERS hid a construct that Spate lacks

Found by an independent tester (a model), by reading. A function that returns `to_number($1, '99')`, and NULL in its handler, returned NULL for every input.

**Cause.** 0A000 was an error like any other, although PostgreSQL would not have raised it.

**Failed attempt.** `OTHERS` did not match any 0A000 of Spate. Routines that clean dirty input then failed: `to_date('-', ...)` looks like a signed field, and `'***a'` like a prefix of a regular expression.
Exempting such places one by one left more, as a tester showed.

**Undone.** The same for only a missing function or operator, outside schema changes. Another tester upgraded a database of 0.5.0 whose trigger calls `to_tsvector` and has a fallback in its handler:
every `INSERT` then gave 0A000. A handler that is a deliberate fallback cannot be told from one that hides the error, and working routines must keep working.

**Open.** It is kept on purpose. `OTHERS` catches 0A000, as in PostgreSQL and in every release. The reference states the consequence, and how to raise the error instead.

**Cost.** Such a routine always runs its handler, without an error.

**Test.** `sql.TestKnownBugWhenOthersHidesUnimplementedFunction`, `sql.TestWhenOthersCatchesUnimplementedFunction` and `sql.TestTriggerRunsHandlerForUnimplementedFunction`.
