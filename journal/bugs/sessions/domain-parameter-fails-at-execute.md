# The domain of a parameter was checked at Execute, or not at all

Found by a comparison with PostgreSQL 18. `SELECT $1::positive` got BindComplete for 0, and the error only at Execute. `UPDATE ... SET price = $1` of no row, and `array_append(prices, $1)`, gave no error.

**Cause.** Bind only parsed a value. The check was an expression of the plan, where a cast or a write had put one.

**Fix.** A statement with such parameters has a second, small program that checks them, and a node runs it when it binds them. In 36 contexts, a parameter took the domain in the same ones as in PostgreSQL.

**Not changed.** The plan keeps its own checks, so a constraint can run twice. One that can call a volatile function therefore [runs only in the plan](../types/domain-check-of-parameter-runs-twice.md).

**Cost.** One more check for each such parameter.

**Test.** `proxy.TestDomainParameterFailsAtBind` and `proxy.TestParameterIsCheckedOnlyIfItTakesTheDomain`.
