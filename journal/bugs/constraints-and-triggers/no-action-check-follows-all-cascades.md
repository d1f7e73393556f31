# A cascade deleted rows that a NO ACTION key protects in PostgreSQL

Found by a comparison with PostgreSQL 18. Deleting a show succeeded, and removed its seats through their sections. PostgreSQL
gives `23503` for the direct key of the seats.

**Cause.** Checks waited until no action was left. PostgreSQL runs both by parent row, then by the age of the foreign key,
and the consequences of a cascade last.

**Fix.** Before each round of actions, its checks run together. Those that hold are done. Each other one runs again in its
turn among the actions. Running every check in its turn was rejected: it would cost a scan per parent row in the common case.

**Cost.** Such deletions fail unless the key is deferred. Where an earlier cascade satisfies a check, the actions run row by
row.

**Test.** `internal/sql/testdata/change_order.sql`, with outcomes recorded from PostgreSQL.
