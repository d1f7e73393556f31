# The upgrade disabled a correct procedure of 0.4.0

Found by an independent tester (a model). It returned a key through `INOUT id` and `RETURNING id`, and it and its table had a `GRANT`.

**Cause.** An unread argument with the name of a column counted as evidence that an old `ADD COLUMN` had captured it.

**Fix.** `RETURNING` may name an `INOUT` argument. If no object of the database dates from catalog version 2, the review only logs such a body.

**Cost.** A captured argument in such a database keeps the meaning that it had in 0.4.0.

**Test.** `ddl.TestUpgradeKeepsProcedureOfVersion3WithUnreadArgument`.
