# count(DISTINCT x) kept every input row

Found by an independent tester (a model): 1.3 million rows with 200 values gave 54000 on a node with 1 GiB, while `SELECT DISTINCT` worked.

**Cause.** An aggregate with `DISTINCT` buffered its rows, and skipped the duplicates only after the final sort.

**Fix.** Once the statement uses a sixteenth of its memory, a group removes its duplicates whenever its rows have doubled. It keeps the first of equal values, such as 1.0 and 1.00, as before.

**Cost.** Beyond that sixteenth, rows without duplicates are sorted about twice.

**Test.** `sql.TestDistinctAggregateNeedsMemoryOnlyForDistinctValues`.
