# SELECT INTO OLD or NEW assigned by position

Found by an independent tester (a model).

**Symptom.** `SELECT bidder_id, id, amount INTO old` put the bidder into `old.id`, so the wrong bidder was refunded.

**Cause.** `NEW` and `OLD` were declared with the table's row type. In PostgreSQL they are of type `record`.

**Fix.** They take the type of the row that is assigned, and have that of the table while they are NULL. The result of a row trigger must match the table.

**Cost.** As in PostgreSQL, a returned row with other column types gives 42804.

**Test.** `variable_names.sql` in `internal/sql/testdata`.
