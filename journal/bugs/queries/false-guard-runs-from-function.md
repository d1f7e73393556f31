# A function in FROM ran although WHERE was false

Found by an independent tester (a model). `SELECT * FROM sell(2) WHERE NOT EXISTS (SELECT FROM requests WHERE key = 'a')` returned no row, but committed the sale.

**Cause.** A condition that read no column of the `FROM` clause filtered the rows of the first operand, which had run by then. PostgreSQL tests it first.

**Fix.** A join with anything but tables, or with a volatile subquery in a condition, tests such conditions before it starts, unless they are volatile (`splitGuards`).
One that reads an outer row is a guard only if an operand is volatile or reads that row too; otherwise `NOT EXISTS` over a grouped view raised its errors for rows without a match.
Such a join has no other guards either: `o.flag AND EXISTS (SELECT FROM sell(1))` wrote for a false flag, as an independent tester (a model) found.
Those of `HAVING` also precede the functions and subqueries in `FROM`.

**Failed attempt.** The first version also took the `ON` clause of an enclosing outer join for a guard, and so skipped the function of `LEFT JOIN LATERAL f(o.id) ON o.flag`.
It missed `HAVING`, and subqueries that give the keys of a scan. An independent tester (a model) found all three.

**Later.** These rules missed a `HAVING` on an outer row, `max()`, nested references to a `WITH` query and the guards of subqueries, and each wider rule caused a regression.
[The conservative plan](../../decisions/conservative-plan.md) replaced them.

**Cost.** The `WHERE` of a lateral subquery in an outer join guards its function, which PostgreSQL calls regardless. A guard can raise its error although the join is empty.

**Test.** `internal/sql/testdata/one_time_filters.sql`, with outcomes recorded from PostgreSQL.
