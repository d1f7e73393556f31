# A comparison with a domain over an enum checked the other operand

Found by an independent tester (a model), before any release had it. `state = 'legacy'` and `state = $1` gave 23514 if the label violated the column's domain, and 23502 for NULL. A partial index with that condition made its table unwritable.
PostgreSQL refuses such a comparison, so the comparisons with it could not show this.

**Cause.** An untyped operand of `anyenum` took the domain of the other one. That had no effect until [literals](literal-operand-skips-domain-check.md) and [parameters](../sessions/domain-parameter-fails-at-execute.md) were checked.

**Fix.** It takes the enum.

**Cost.** None.

**Test.** `proxy.TestComparisonWithDomainOverEnumAcceptsEveryLabel`.
