# A correlated ORDER BY random() LIMIT returned a row twice, or never ended

Found by an independent tester (a model).

**Symptom.** A lateral draw of three entries for each of 200 shows returned 457 rows, of which 400 were distinct. With one show without entries it looped, and ignored `statement_timeout` (random-order-limit-loops-forever).

**Cause.** The shuffle reads disjoint samples of a table scan. It also accepted an adaptive scan, whose hash table ignores the sample, so each pass returned all matches. Each run then multiplied the estimated row count until it overflowed.

**Fix.** An adaptive scan gets an ordinary sort. The estimate is bounded, and each pass checks for cancellation. The threshold of a bounded sort, the other user of that scan, only omits rows that the sort discards, so the hash table may ignore it.

**Cost.** A correlated shuffle reads all matches of each outer row.

**Test.** `correlated_volatile_subqueries.sql` in `internal/sql/testdata`.
