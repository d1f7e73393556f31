# A default that created a temporary table panicked in a subscription

Found by an independent tester (a model). `last_error` had XX000 with a nil pointer.

**Cause.** The temporary schema is a setting, and the worker's session has none.

**Fix.** A session without settings refuses temporary objects.

**Test.** `TestSubscriptionRefusesATemporaryTableInADefault`.
