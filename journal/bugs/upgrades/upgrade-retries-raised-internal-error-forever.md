# A function's own error code kept the upgrade from ending

Found by an independent tester (a model). An index function raised `internal_error` without its application's setting, and the cluster answered no query.

**Cause.** The upgrade repeated every error of the classes 08, 40, 53, 57, 58 and XX without a bound.

**Fix.** An error of `RAISE` is never temporary. A memory limit or internal error of the SQL engine is tried three times. The expression then counts as one
that cannot be evaluated. Errors of transactions and storage are still repeated, because an outage must not invalidate an index.

**Test.** `sim.TestUpgradeEndsDespiteRepeatableErrorOfTemporaryClass`.
