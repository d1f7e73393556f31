# The second use of a parameter skipped a volatile domain check

Found by reading the code behind [the same omission in CREATE TABLE AS](create-table-as-stores-invalid-domain-value.md). `SELECT CASE WHEN price = 0 THEN $1::positive END, array_append(prices, $1) FROM seats` returned `{1,-1}`
if the domain's check called a volatile function. `UPDATE` refused to store that array. A parameter or an argument of `EXECUTE` that the statement never evaluated was not checked either.

**Cause.** Bind omits such a domain. The plan checked the use that gives the parameter its type, which here is not evaluated.

**Fix.** Every statement checks such parameters before it runs, and counts the values that have passed. Each count replaces one later check of the same value and domain outside a routine.
At first this also replaced the separate checks of `CREATE TABLE AS` and of a declared type, which [was undone](check-of-parameter-replaces-check-of-equal-value.md). It was meant to leave the number of the other checks unchanged, but added one for [composite parameters](composite-parameter-domain-check-runs-twice.md), cast arguments of `EXECUTE` and [restarted queries](statistics-restart-repeats-parameter-check.md).

**Rejected.** A check before every statement alone [runs twice](domain-check-of-parameter-runs-twice.md); `TestVolatileDomainCheckRunsOnce` failed with it.
Removing the later checks in the binder would need a rule for casts, calls and each form of `INSERT`, `UPDATE` and `MERGE`, and a mistake there would store an invalid value.
Exempting every equal value would skip the check of a literal beside the parameter.

**Cost.** The error comes at Execute, not at Bind.

**Open.** Matching by value [still accepts and refuses statements](check-of-parameter-replaces-check-of-equal-value.md) that PostgreSQL does not.

**Tests.** `proxy.TestVolatileDomainOfParameterIsCheckedWithoutEvaluation`, `TestCheckOfParameterReplacesNoCheckOfAnotherValue` and `parameters.grammar`.
