# A conservative plan for statements with side effects

**Problem.** The planner treated a call that writes like any other expression. An independent tester (a model) found, with no fault and one client:

| Statement | Spate | PostgreSQL |
|---|---|---|
| `FROM holds h, release_hold(h.id) WHERE expires_at < clock_timestamp()` | Reports 3 holds, deletes 100 | 3 |
| `SELECT admit(id) ... ORDER BY id LIMIT 5`, set-returning | 100 calls | 5 |
| `requests r, sell_seat(r.id) x JOIN seats ON seats.id = x` | 40 seats for 3 requests | 3 |
| `(SELECT price FROM seats WHERE id = (SELECT sell_seat(outer.buyer)))` | 100 calls | 1 |
| `max(issue(id)) ... GROUP BY id HAVING id = 1` | 3 calls | 1 |
| `SELECT INTO ... FOR UPDATE SKIP LOCKED`; `FOR ... LOOP EXIT` | 500 locks; 200 calls | 1; 1 |

Earlier fixes copied PostgreSQL case by case, and [each caused a regression](bug-false-guard-runs-from-function.md). Its counts depend on its plan, so no planner can copy them.

## Options

| Option | Result |
|---|---|
| The written join order for the whole statement | Rejected on paper. `holds h, release(h.id), shows s WHERE s.id = h.show_id AND s.is_canceled` would release every hold, which PostgreSQL's usual plan does not. `UPDATE seats FROM (SELECT ... SKIP LOCKED) c` would scan all seats. `VOLATILE` is the default, so one formatting routine would cost a join its indexes. |
| Each call after all other joins | Rejected on paper. `orders o, charge(o.id), items i` would charge once per item. |
| **Each call as late as possible, memoized by the row of the relations written before it** | Chosen. It makes no more calls than either of the others, the count follows from the text, and the join order between calls stays free. No statement needs 0A000. |

[docs/sql-functions.md](../docs/sql-functions.md#side-effects) lists the guarantees. `conservative_join.go` orders the operands, and `memoize.go` identifies rows:
by the primary key of a table, and by a row number for any other relation. A memo table exists only if a later relation was joined before the call. It counts toward the statement's memory.

Volatility and side effects stay two properties, because neither implies the other. `clock_timestamp()` must not cost a memo table or an unbounded sort,
and `id = (SELECT sell(1))` is cached and so can be an index key. `hasSideEffects` replaces `hasVolatileCall`, `hasVolatileSubquery` and the three cases of `splitGuards` that used them.

## PL/pgSQL

`SELECT INTO` passes its row limit to the planner. A `FOR` loop runs its body inside the query's sink, in PostgreSQL's batches, so it needs no coroutine. The batch sizes are visible: a locking
loop omits a row that the body changed only if it has not been fetched yet.

**Wrong guess.** Treating the body as a volatile routine of the query would have reused existing code, but that mode locks row by row and has no claiming scan, and
the on-sale's `hold_seats` claims its seats in such a loop. So the first batch runs on the ordinary plan, and the query becomes a cursor only when that batch is full.
