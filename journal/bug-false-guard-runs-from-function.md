# A function in FROM ran although WHERE was false

Found by an independent tester (a model). `SELECT * FROM sell(2) WHERE NOT EXISTS (SELECT FROM requests WHERE key = 'a')` returned no row, but committed the sale.

**Cause.** A condition that read no column of the `FROM` clause filtered the rows of the first operand, which had run by then. PostgreSQL tests it first.

**Fix.** A join with anything but tables, or with a volatile subquery in a condition, tests such conditions before it starts, unless they are volatile (`splitGuards`).
One that reads an outer row is a guard only if an operand is volatile or reads that row too; otherwise `NOT EXISTS` over a grouped view raised its errors for rows without a match.
Such a join has no other guards either: `o.flag AND EXISTS (SELECT FROM sell(1))` wrote for a false flag, as an independent tester (a model) found.
Those of `HAVING` also precede the functions and subqueries in `FROM`.

**Failed attempt.** The first version also took the `ON` clause of an enclosing outer join for a guard, and so skipped the function of `LEFT JOIN LATERAL f(o.id) ON o.flag`.
It missed `HAVING`, and subqueries that give the keys of a scan. An independent tester (a model) found all three.

**Open.** A `HAVING` that reads an outer row is no guard (`TestKnownBugFunctionPrecedesCorrelatedGuardInHaving`), and a volatile subquery that gives a scan's keys still runs under `max()` or a false `HAVING`.
An operand that reads a volatile `WITH` query does not count as volatile (`TestKnownBugNestedWithReferencePrecedesCorrelatedGuard`).
Each wider rule so far has caused a regression.

**Cost.** The `WHERE` of a lateral subquery in an outer join now guards its function, which PostgreSQL calls regardless (`TestKnownBugLateralGuardSkipsFunction`).
A guard can raise its error although the join is empty. It also precedes the guards of unmerged subqueries, so a subquery in it can write where one of those prevented that before
(`TestKnownBugOuterGuardPrecedesGuardOfSubquery`). A patch repaired that only for left joins, and was not taken. The fix stays, because the repeated sale needs only plain use.

**Test.** `internal/sql/testdata/from_guards.sql`, with outcomes recorded from PostgreSQL.
