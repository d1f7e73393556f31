# Differences from PostgreSQL in SQL that are kept

Found by independent testers (models), and by comparisons with PostgreSQL 18. The reference states each, and `internal/sql/stated_differences_test.go` asserts both answers.

| Difference | Why it is kept |
|---|---|
| A volatile output runs once per row of a set that has rows | PostgreSQL calls it once more, to learn that the set has ended, and discards the value. Its manual (`VOLATILE`, in "Function Volatility Categories") promises only a call "at every row where its value is needed". Following it would repeat the side effects of working queries. |
| `FOR UPDATE` in the `FROM` clause of an `UPDATE` returns rows that this `UPDATE` changes | PostgreSQL omits those that its plan has already changed, so its result depends on the join method. Spate gives that of PostgreSQL's hash join, as the test shows. Omitting written rows made Spate's result depend on its batch boundaries. |
| With a locking clause, a stable routine that is both an output and a sort key runs twice per row | The output must come from the locked row. The same section of the manual leaves the number of calls of a `STABLE` function to the optimizer. Without a locking clause both ran separately too; they now share one call (`grouped_columns.sql`). |
| [Unread data-modifying `WITH` queries](unreferenced-modifying-ctes-run-in-other-order.md) run first to last | PostgreSQL leaves the order unspecified. |
| An abbreviation that has always had one offset in the session's zone, such as `BST` in London, is that offset in `date_add` and `date_trunc` | PostgreSQL takes it for the whole zone if the zone's history has it both as standard and as summer time. Its manual defines the abbreviation as an offset, and following it would make `GMT` depend on the session in shared plans and indexes. |
| A prepared statement gives 42704 after a domain that it names is renamed | PostgreSQL keeps the old plan until anything else invalidates it, and then gives the same error. `prepared.grammar` compares both after `DISCARD PLANS`. |
