# Names in PL/pgSQL declarations and in reg* casts were not validated

Found by an independent tester (a model). A writer stored the result of a routine with `DECLARE x amount`, of `oid::regclass::text` or of
`'label'::regtype`. A migration read its table, and hid, renamed or dropped the object. Both committed, in no serial order.

**Cause.** Those lookups declared no dependency on the catalog.

**Fix.** A compiled body keeps the objects and names of its declarations, and each call declares them. Both conversions of every `reg*` type declare the name.

**Rejected.** Rechecking them like reads of system tables: an audit trigger would pass the limit of 1,024 checks, and then conflict with every schema change.

**Cost.** One more declaration per call of such a routine, and per printed name. Listing the names of n objects takes n²/2 comparisons.
A writer also gets `40001` for changes that leave its result the same: after `TRUNCATE`, a new foreign key or `ADD VALUE` if it called a routine with a `%ROWTYPE` or enum
variable of that object, and after `ADD COLUMN` or `GRANT` if it read the table's name through `oid::regclass`.

**Test.** `sim.TestDeclaredTypesAndAliasCastsAreValidated`.
