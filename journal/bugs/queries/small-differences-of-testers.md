# Small differences that testers saw once

Independent testers (models) noted these without a script. Each was run beside PostgreSQL 18. The fixes have no cost, and `internal/sql/testdata/select.sql` tests those with a result.

| Observation | Result |
|---|---|
| `json_to_record` keeps the escapes of a string in a `json` field | Fixed: it copied the source text, and now quotes the decoded string |
| `has_column_privilege` gives NULL for an unknown name | Kept, and stated. 42703 was tried: it broke the queries of tools that call it in a join of `pg_class` and `pg_attribute`, where the condition can run before the join. |
| `FETCH FIRST NULL ROWS WITH TIES` is accepted | Fixed: 2201W |
| `SET CONSTRAINTS` outside a block lacks its warning | Fixed |
| `ROW('101')` assigned to a row with an `interval minute` domain; `UPDATE ... SET (a, b) = (SELECT nextval ...)` skips a value | Not reproduced |
| `volatile_call() IS NOT NULL OR true` runs the call | Unspecified: "Expression Evaluation Rules" in PostgreSQL's manual has this example |
| A volatile operand of `IN` runs once, not once for each column in the list | Kept: SQL defines one operand, and PostgreSQL's count depends on whether the items are constants |
| `ROLLBACK TO` undoes a `SET CONSTRAINTS` of a released savepoint or a completed exception block | Kept: PostgreSQL's manual says that it undoes all later commands, and PostgreSQL does so unless another savepoint came between |
| The writes of a cursor `WITH HOLD` can repair a deferred violation | Kept, and stated. The checks then run last, so the committed rows satisfy them. |
| A running query misses a `CREATE OR REPLACE FUNCTION` of its own loop | Kept, and stated. In PostgreSQL that depends on whether the function was inlined. |
| `SHOW transaction_isolation` says `serializable` after `COMMIT AND CHAIN` | It does in every transaction, since each is serializable |
| `indisreplident` is false after `REPLICA IDENTITY USING INDEX` | That means `FULL`, as the guide says, and a dump has `FULL` |
| `jsonb_populate_record` replaces a nested composite field | Unreachable: such a field or column gives 0A000 |
| `uuidv7` across nodes with skewed clocks | The reference says that it follows their clocks |
| `EXTRACT` in a default is printed in another spelling | Equivalent, as the reference says |
| Joins with side effects may make another number of calls | Not reproduced: five kinds of join agreed, and `TestGeneratedJoinCallsMatchPostgres` compares them |
| The estimate of a random order stays negative in a cached plan | Not reproduced: it is clamped, and a prepared statement agreed for 1 and 300 outer rows in turn |
| Parallel scans and multi-pass sorts beside writers | Not reproduced: under transfers, 25 sums over 16 partitions, and two sorts of 300,000 rows that exceed the statement's memory, were complete and consistent |
| A correlated `EXISTS` over a recursive query with float keys hangs | It ends with the right count, in 20 s against PostgreSQL's 7 s on a busy machine |
| `count(DISTINCT x)` over 1.3 million rows, and a window over an unbounded recursive query, give 54000 | Clear errors within the stated limit of memory |
