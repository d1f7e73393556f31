# The limit on a result row applied only after the whole row was in memory

Found by an independent tester (a model).

**Symptom.** A row of 1,000 columns of 3 MB ended a 1 GiB node.

**Cause.** The size was checked once per row.

**Fix.** Result rows, rows of `COPY TO`, stored rows and hash keys are checked after each value, against the limit and the live heap.

**Cost.** One comparison per value.

**Test.** `TestRowSizeIsCheckedPerValue` in `sql`, and `TestDataRowStopsAtTheLimit` in `protocol/pgwire`.
