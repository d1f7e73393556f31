# The plan of a large update of a unique column grew without a bound

Found by an independent tester (a model). By reading: such a transaction could end the stream with 53200 at each retry.

**Cause.** The first pass counted the old key of every update.

**Fix.** It counts 2 million. Beyond that, every update that changes a unique value is a delete and an insert.

**Test.** `TestPlanOfALargeUpdateCountsABoundedNumberOfKeys`.
