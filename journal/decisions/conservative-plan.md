# A conservative plan for statements with side effects

Subject: Planning and execution

**Problem.** The planner treated a call that writes like any other expression. An independent tester (a model) found, with no fault and one client:

| Statement | Spate | PostgreSQL |
|---|---|---|
| `FROM holds h, release_hold(h.id) WHERE expires_at < clock_timestamp()` | Reports 3 holds, deletes 100 | 3 |
| `SELECT admit(id) ... ORDER BY id LIMIT 5`, set-returning | 100 calls | 5 |
| `requests r, sell_seat(r.id) x JOIN seats ON seats.id = x` | 40 seats for 3 requests | 3 |
| `(SELECT price FROM seats WHERE id = (SELECT sell_seat(outer.buyer)))` | 100 calls | 1 |
| `max(issue(id)) ... GROUP BY id HAVING id = 1` | 3 calls | 1 |
| `SELECT INTO ... FOR UPDATE SKIP LOCKED`; `FOR ... LOOP EXIT` | 500 locks; 200 calls | 1; 1 |

Earlier fixes copied PostgreSQL case by case, and [each caused a regression](../bugs/queries/false-guard-runs-from-function.md). Its counts depend on its plan, so no planner can copy them.

## Options

| Option | Result |
|---|---|
| The written join order for the whole statement | Rejected on paper. `holds h, release(h.id), shows s WHERE s.id = h.show_id AND s.is_canceled` would release every hold, which PostgreSQL's usual plan does not. `UPDATE seats FROM (SELECT ... SKIP LOCKED) c` would scan all seats. `VOLATILE` is the default, so one formatting routine would cost a join its indexes. |
| Each call after all other joins | Rejected on paper. `orders o, charge(o.id), items i` would charge once per item. |
| **Each call as late as possible, memoized by the row of the relations written before it** | Chosen. It makes no more calls than either of the others, the count follows from the text, and the join order between calls stays free. No statement needs 0A000. |

[docs/reference/sql-functions.md](../../docs/reference/sql-functions.md#side-effects) lists the guarantees. `conservative_join.go` orders the operands, and `memoize.go` identifies rows:
by the primary key of a table, and by a row number for any other relation. A memo table exists only if a later relation was joined before the call. It counts toward the statement's memory.

Volatility and side effects stay two properties, because neither implies the other. `clock_timestamp()` must not cost a memo table or an unbounded sort,
and `id = (SELECT sell(1))` is cached and so can be an index key. `hasSideEffects` replaces `hasVolatileCall`, `hasVolatileSubquery` and the three cases of `splitGuards` that used them.

## PL/pgSQL

`SELECT INTO` passes its row limit to the planner. A `FOR` loop runs its body inside the query's sink, in PostgreSQL's batches, so it needs no coroutine. The batch sizes are visible: a locking
loop omits a row that the body changed only if it has not been fetched yet.

**Wrong guess.** Treating the body as a volatile routine of the query would have reused existing code, but that mode locks row by row and has no claiming scan, and
the on-sale's `hold_seats` claims its seats in such a loop. So the first batch runs on the ordinary plan, and the query becomes a cursor only when that batch is full.

## Costs

`BenchmarkOnSale` measures the SQL engine alone. These are medians and ranges of 7 alternating runs on a busy machine, so they resolve no less than about 10%. The second build has other changes too.

| Request | f32a0160, µs | With this plan, µs | Allocations in both |
|---|---|---|---|
| Hold | 15.1 (12.3 to 19.8) | 15.4 (14.1 to 17.3) | 10 |
| Pay | 10.1 (7.7 to 12.6) | 9.3 (8.7 to 11.1) | 7 |
| Release | 10.2 (7.3 to 12.1) | 10.0 (8.8 to 11.0) | 7 |

A sort before a call cannot discard rows, because the call may reject any number. Holding all of them gave 54000 without an index. So at a quarter of the statement's memory the sort
drops its last half, and scans again if the calls use up the rest; primary keys break ties. Calls that reject every row cost one scan per pass. An input that can differ between scans goes to
[sorted runs in a file](../bugs/resource-limits/materialized-rows-exceed-statement-memory.md). The first version also ignored an index on the first sort key alone: 113 ms instead of 15 for 50,000 rows, as an
independent tester (a model) found. It now sorts one group of ties at a time.

## Generators

| Test | Oracle |
|---|---|
| `TestGeneratedJoinCalls...` | Each writing function has a pure twin. The guarantees become a query over the twins that lists the expected calls, and runs on PostgreSQL or on Spate's ordinary plan. |
| `TestGeneratedQueryCallsMatchPostgres` | One relation, so PostgreSQL's plan does not matter. It compares rows, calls, a sequence, and the row and advisory locks that a second session sees on a simulated cluster. |
| `TestGeneratedStatementsMatchPostgres` | A second pass adds true conditions that call a volatile routine, and compares the rows. |

The join generator found that the target of `UPDATE ... FROM` multiplied the calls of a condition, and the query generator that `FOR UPDATE` by key locked its row under a false guard.
It also confirmed that outer conditions did not reach subqueries with set-returning functions, windows or aggregates. Handwritten probes found three more gaps that no grammar had:
a repeated `ORDER BY` over a subquery, a strict condition above a left join, and an operand without a join condition.

With one fix reverted through a build overlay, and `-seed-count 30 -failfast`:

| Reverted | Edit | First failing seed, statement |
|---|---|---|
| Volatile condition before a call | `scripts/check-mutations condition-before-call` | 1, 1 |
| Position of a lateral call | `call-position` | 1, 1 |
| Condition once per row | `condition-memoization` | 1, 2 |
| Set-returning output after the sort | `planQuery` ignores `hasSideEffects` | 1, 11 |
| `HAVING` before the grouping | No `copyHavingToWhere` | 1, 13 |
| Incremental `FOR` loop | `applyRowUsage` ignores `IsLoop` | 1, 27 |
| Subquery cached per outer row | `newSubquery` finds no level | 2, 10 |
| Row limit of `SELECT INTO` | `applyRowUsage` ignores `Limit` | 4, 19 |

Those numbers are for the grammar of 49580d0b. Seeds 100 to 249 of both call generators, 30,000 statements, passed there.

**Wrong guess.** PostgreSQL's count looked independent of its plan for any output of one table. But it does not see a volatile call inside a subquery as volatile, and evaluates it before a sort.
The generator therefore uses such subqueries only where nothing sorts.

## Calls on the nullable side of an outer join

An independent tester (a model) compared the calls of generated queries with and without indexes. `orders o LEFT JOIN (payments p CROSS JOIN LATERAL refund(p.id))
ON p.id = o.id WHERE o.id = 1` made one call if `o.id` was unique, and otherwise one for each payment. As in PostgreSQL, `p.id = 1` is now derived first
(`sql.TestImpliedEqualityPrecedesCallsInOuterJoin`). Without such an equality, that side can still run whole. Running it for each outer row would repeat
the call for a payment with several matches.
