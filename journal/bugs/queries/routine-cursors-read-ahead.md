# `OPEN` and loops over queries read ahead of their routine

Found by independent testers (models).

**Symptom.** `current_setting`, `currval` and casts that use the time zone missed the routine's later changes. A row that was never fetched raised its error, and a failed cursor repeated that
in place of 55000. `TRUNCATE` and `ALTER TABLE` succeeded under the cursor. A `DO` or `CALL` that began a pipeline ran the side effects of 10 rows, not 1. A loop over a cursor saw the system-table rows that its body created.

**Cause.** The executor pushes rows, so `OPEN`, and a loop without side effects, read all rows first. A node could not tell a pipeline from a query string of several statements.

**Fix.** A query with a stable or volatile call, or a stored routine, now waits for its fetches: a loop runs its body inside the query, and `OPEN` runs the query as a coroutine on the
runtime of its call. Any other query still reads ahead, which only its errors could show, so those wait for their fetch or batch. A plan that ends with a sort evaluates all rows at the first fetch, because
PostgreSQL computes stable outputs below the sort; the generator showed that it postpones a costly one for a cursor, so that is an exception. The proxy marks the statement that starts a pipeline.

**Rejected.** Making every loop incremental. Migrations loop over system tables, and print their objects, while they create and drop those, so such queries are read whole, as the reference says.

**Wrong guess.** That deferring the evaluation was enough. A literal such as `timestamptz '2030-01-01'` is converted when it is evaluated, so it took the zone of the fetch; it now keeps that of the start.

**Undone.** Giving 55006 also under a query that has read all its rows. It refused renames, which PostgreSQL allows, and routines that had worked, to no benefit; the reference states the difference.
A tester found that, and that a stable condition
without columns, tested on each row, ended the loop once its body changed the setting. It is now cached.

**Cost.** An incremental query keeps its hash tables while the body runs. A change of the layout of its tables meanwhile gives 55006, as in PostgreSQL. In one noisy run, a loop over `concat(i)` took 1.2 s in place of 0.3 s for 100,000 rows.

**Test.** `internal/sql/testdata/routine_fetches.sql`, recorded from PostgreSQL, and `proxy.TestOnlyFirstCallOfPipelineFetchesSingleRows`.
