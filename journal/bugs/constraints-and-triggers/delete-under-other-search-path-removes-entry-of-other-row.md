# A DELETE under another search path removed the unique entry of another row

An independent tester (a model) suspected it by reading, and a developer (a model) reproduced it. A unique index called a quoted body with an unqualified name that two schemas had.
A session with the other path deleted one row. Lookups then missed another row, and its key could be inserted again.

**Cause.** A write removes the entry that it computes from the old row. It [verified whose entry that is](routine-index-foreign-key-conflicts.md) only if the index starts with a plain column.

**Fix.** It also does if the index can reach a quoted body without `SET search_path` that runs dynamic SQL, or has a name that two schemas define or that hides a built-in function.

**Rejected.** Verifying under every unique index on a routine: each deleted row costs a round trip, also where the results cannot differ.

**Not repaired.** The deleted row's own entry stays, so its key gives 23505 until the index is created again. Such a routine is not `IMMUTABLE`, although it is declared so.

**Cost.** That round trip for such indexes.

**Test.** `ddl/testdata/repeated_index_entries.sql`, recorded from PostgreSQL.
