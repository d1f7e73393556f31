# A type change gave the constants of an IN list the new type

Found by an independent tester (a model). Under `CHECK (value IN (0.1, 0.5))`, widening `real` to `double precision` gave 23514 for a valid row, and on an empty table the check then accepted other values.

**Cause.** The items of `IN` counted as operands of cross-type comparisons, which keep no cast. PostgreSQL converts them to one type, and stores an array of that.

**Fix.** Before the casts are collected, such a list becomes `= ANY (ARRAY[...])` of that type. The text changes only if the meaning would otherwise differ.
Lists of integers and of text stay, because a query with the same list must still match an index predicate after the column has been widened.

**Why the generator missed it.** It had no `real`, and only constants that every type represents exactly. It now has both.

**Cost.** None.

**Test.** `ddl/testdata/retyped_lists.sql`, recorded from PostgreSQL, and `ddl.TestRandomChangesUnderDefinitions`.
