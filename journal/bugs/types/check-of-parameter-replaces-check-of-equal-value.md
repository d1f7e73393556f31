# The check of a parameter replaces that of an equal value

Found by the author of [the check before the statement](second-use-of-parameter-skips-volatile-domain-check.md), and by an independent tester (a model), who compared 3,138 cases with PostgreSQL 18. `fresh` is a domain whose check records each value in the table `used`, and accepts it once.

| Statement | Spate | PostgreSQL |
|---|---|---|
| `INSERT INTO tickets SELECT $1::fresh WHERE false UNION ALL SELECT 21`, with 21 | Accepted | 23514 |
| `INSERT INTO tickets VALUES ($1::fresh)` or `VALUES ($1), ($1)`; `$1::fresh` for two rows | 23514 | Accepted |
| `SELECT $1::fresh, (SELECT count(*) FROM used)` | 0 | 1 |
| `SELECT prices FROM shows UNION ALL SELECT $1`, with `{-1}` and a domain over `positive[]` | Accepted | 23514 |

**Cause.** PostgreSQL checks a parameter once, at Bind, and never a value that has the domain already. Spate checks a value wherever it is cast, passed or stored, and the writer of a table does not know where a value comes from.
So a volatile check runs at the start of the statement, in its snapshot, and replaces the first later check of an equal value. In the last case the parameter loses the domain of its elements together with that of the array, so nothing is checked, whatever the volatility.

**An attempt that was undone.** [Operands](array-append-checks-parameter-twice.md), [fields and arguments of `EXECUTE`](composite-parameter-domain-check-runs-twice.md) omitted their check because they are the parameter, not because of their value. That left the count to an equal value in more statements, and accepted invalid ones.

**Narrowed.** The check of a parameter with a declared type also replaced a later one, so `INSERT INTO tickets SELECT 24 WHERE $1 > 0` was accepted with 24; likewise in `CREATE TABLE AS`. A developer (a model) found that by counting the checks before and after the change.
A declared type now replaces no check, and `CREATE TABLE AS` has its separate check again. Such a parameter is thus checked twice if it is cast or stored, as a declared one is in 0.5.0. `proxy.TestEqualValueBesideParameterIsChecked` covers both.

**Compared with 0.5.0.** It differs from PostgreSQL in the same four ways. The repetitions for those operands, fields and arguments are new. So is one more: the elements of `EXECUTE p ('{2}'::list)` are checked twice if `list` is a domain over `fresh[]`, and the parameter has the type `fresh[]`.

**Rejected, by reading.** The same rule for casts would leave the count to an equal literal, as in `SELECT $1::fresh, 21::fresh`. Without any count, `SET codes[1] = $1` and `INSERT ... SELECT $1` would be checked twice, where 0.5.0 checks once.
Undoing the check before the statement would accept the first statement too, and every invalid parameter that is not evaluated.

**Open.** A fix must check at Bind, and move the writer's checks into the expressions that convert a value to the domain, for every form of `INSERT`, `UPDATE` and `MERGE`.

**Tests.** `proxy.TestKnownBugParameterCheckReplacesCheckOfEqualValue`, `TestKnownBugParameterCheckIsRepeated`, `TestKnownBugStatementMissesWriteOfParameterCheck` and `TestKnownBugUnionParameterSkipsElementDomain`.
