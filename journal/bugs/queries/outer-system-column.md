# A subquery took xmax from the outer row

Found by an independent tester (a model).

**Symptom.** `INSERT ... RETURNING (SELECT count(*) FROM other WHERE xmax = 0)` counted no row after an update, and all rows after an insert.

**Cause.** In PostgreSQL every table has the system columns, so the innermost one supplies them. Here the search went on to the outer scope.

**Fix.** An unqualified name that passes an inner table and reaches a system column gives 0A000.

**Cost.** An inner view is refused too, although it has no system columns. Qualify the name.

**Test.** `TestSystemColumnOfAnInnerTableIsNotTakenFromAnOuterRow`.
