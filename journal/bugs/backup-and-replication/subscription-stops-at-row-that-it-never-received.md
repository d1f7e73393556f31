# A subscription stopped at each change of a row that it had never received

The guide stated it as a limit. With `copy_data = false` and empty tables, or a publication without inserts, the first update of an older or unpublished row stopped the subscription until someone inserted that row.

**Cause.** Every absent row counted as proof that the table had been modified.

**Fix.** That holds only if the subscription has copied the table, and a publication sends its inserts. Otherwise the change has no effect, as in PostgreSQL.

**Rejected.** Ignoring every absent row: a migration would no longer notice a write to its target. Inserting the row: the table would get rows that its user had excluded, and PostgreSQL's does not.

**Cost.** One query at the start of a stream. With `copy_data = false`, a row that was deleted locally goes unnoticed.

**Test.** `TestSubscriptionIgnoresChangesOfRowsThatItHasNeverReceived`; `TestSubscriptionStopsAtAnErrorUntilItsCauseIsGone` for the error.
