# A BEFORE trigger sees a value that violates its domain

Open. Found by an independent tester (a model). The trigger can repair the value or skip the row, where PostgreSQL gives 23514. No invalid value is stored.

**Cause.** The writer checks domains after the triggers. PostgreSQL checks them when it converts the value.

**Not attempted.** An earlier check in assignments, defaults and `COPY` would refuse statements that released versions accept, and whose rows are valid.

**Test.** `TestKnownBugBeforeTriggerPrecedesDomainCheck` in `internal/sql`.
