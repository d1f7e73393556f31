# Functions over one window saw different orders

Found by an independent tester (a model).

**Symptom.** A running sum contradicted `row_number` over the same window if another window stood between them, or if the window had `ORDER BY random()`.

**Cause.** Each function evaluates its keys and sorts, in written order. Another window reordered the ties, and a volatile key had new values in each sort.

**Fix.** Functions with equal keys are adjacent, and the sort is stable. A volatile key is evaluated once into a slot, which an equal output or sort key also reads.

**Cost.** Without `ORDER BY`, a query with several windows can return its rows in another order than before.

**Test.** `volatile_sharing.sql` in `internal/sql/testdata`, and `TestGeneratedBindingsMatchPostgres`.
