# A BEFORE trigger saw a value that violated its domain

Found by an independent tester (a model). The trigger could repair the value or skip the row, where PostgreSQL gives 23514. No invalid value was stored.

**Cause.** The writer checked domains only after the triggers. PostgreSQL checks them when it converts the value.

**Fix.** `Writer.checkTriggerInput` checks new and changed values before the first trigger, in statements, `COPY` and referential actions.

**Cost.** Those checks run twice. A statement whose trigger repaired such a value now gets 23514.

**Test.** `internal/sql/testdata/domain_triggers.sql`.

**Open.** The writer cannot tell a converted value from a copy of one that has the domain, which PostgreSQL does not check. So NULL, which an outer join can
supply, and a domain with a `NOT VALID` check are still checked only afterwards. So is a domain that calls a volatile routine, which would otherwise run twice.
`TestKnownBugBeforeTriggerPrecedesDomainCheckOfNull` shows it.
