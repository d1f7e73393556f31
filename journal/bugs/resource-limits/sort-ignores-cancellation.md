# A sort that had begun ignored statement_timeout

Found by an independent tester (a model).

**Symptom.** Sorting 50,000 `jsonb` values still ran 25 s after a timeout of 2 s.

**Cause.** The comparison discarded the error of the context.

**Fix.** After the error all rows compare equal, which ends the sort in linear time, and the sort returns the error. Wide rows yield more often.

**Cost.** One atomic load per comparison.

**Test.** `TestCancellationEndsSort` in `sql`.
