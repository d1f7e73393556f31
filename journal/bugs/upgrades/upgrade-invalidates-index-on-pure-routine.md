# The upgrade invalidated an index on a wrapper of lower()

Found by an independent tester (a model). [Comparing rebuilt entries](upgrade-rebuild-corrupts-correct-index.md) caused it. Each insert then scanned
the table, and `pg_dump` omitted the unique index.

**Cause.** Every changed entry of an index on a routine counted as a dependence on the session, also one that a corrected built-in function had changed.

**Fix.** The rebuild is trusted if each routine is one expression, in SQL or a PL/pgSQL `RETURN`, of types, operators and functions from an allow-list.
No user-defined function or type may have one of the names that it uses, and no argument may have a default.
The routines include the index's dependencies, because a column named `execute` or `do` hid them from the search by name, and the rebuild went unchecked.

**Rejected.** Trusting declared volatility: the cast of a float to text is immutable, but its format is a setting.

**Cost.** An index on any other routine, such as one that calls a routine or uses dates, still becomes invalid if its entries change.

**Test.** `sim.TestUpgradeRebuildsChangedIndexOnlyOnPureRoutine`, `sim.TestUpgradeCoversStoredFunctionsAndSurvivesAFailingExpression`.
