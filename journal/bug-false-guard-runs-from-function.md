# A function in FROM ran although WHERE was false

Found by an independent tester (a model). `SELECT * FROM sell(2) WHERE NOT EXISTS (SELECT FROM requests WHERE key = 'a')` returned no row, but committed the sale.

**Cause.** A condition that read no column of the `FROM` clause filtered the rows of the first operand, which had run by then. PostgreSQL tests it first.

**Fix.** A join with anything but tables tests such conditions, unless they are volatile, before it starts (`planGuards`). Joins of tables keep their plans, since a scan writes nothing.

**Rejected.** A test before each function misses full joins, and skips the function of `LEFT JOIN LATERAL f(o.id) ON o.flag`.

**Test.** `internal/sql/testdata/from_guards.sql`, with outcomes recorded from PostgreSQL.
