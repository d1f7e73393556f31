# A restarted copy deleted the rows of another subscription

Found by an independent tester (a model), with two PostgreSQL databases that fed one table. The table was empty when the second copy began. The first subscription
then inserted a row, `ALTER SUBSCRIPTION` restarted the copy, and the row was gone without an error.

**Cause.** A copy that restarts deletes all rows, and assumed that a table which was empty holds only its own.

**Fix.** A table cannot join a second subscription while either has a copy of it to make (55006). The check reads only that table's state, so it does not conflict with the
copies of other tables. Several publishers can still feed one table with `copy_data = false`.

**Test.** `TestSubscriptionsShareATableOnlyWithoutACopy`.
