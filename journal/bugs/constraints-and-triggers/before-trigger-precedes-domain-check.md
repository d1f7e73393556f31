# A BEFORE trigger saw a value that violated its domain

Found by an independent tester (a model). The trigger could repair the value or skip the row, where PostgreSQL gives 23514. No invalid value was stored.

**Cause.** The writer checked domains only after the triggers. PostgreSQL checks them when it converts the value.

**Fix.** `Writer.checkTriggerInput` checks new and changed values before the first trigger, in statements, `COPY` and referential actions.

The first version could not tell a converted value from a copy of one that has the domain, which PostgreSQL does not check, so it omitted NULL, `NOT VALID` checks and volatile ones.
The binder now lists the columns that get a copy, and every other value is checked in full. The batch keeps the checked row, so that only what a trigger has changed is checked again.

**Cost.** A statement whose trigger repaired such a value now gets 23514 or 23502. So does an `INSERT` that omits a column of a `NOT NULL` domain for its trigger to fill, as in PostgreSQL.

**Test.** `domain_triggers.sql` and `domain_conversions.sql` in `internal/sql/testdata`.
