# The second use of a parameter skipped a volatile domain check

Found by reading the code behind [the same omission in CREATE TABLE AS](create-table-as-stores-invalid-domain-value.md). `SELECT CASE WHEN price = 0 THEN $1::positive END, array_append(prices, $1) FROM seats` returned `{1,-1}`
if the domain's check called a volatile function. `UPDATE` refused to store that array. A parameter or an argument of `EXECUTE` that the statement never evaluated was not checked either.

**Cause.** Bind omits such a domain. The plan checked the use that gives the parameter its type, which here is not evaluated.

**Fix.** Every statement checks such parameters before it runs, and counts the values that have passed. Each count replaces one later check of the same value and domain outside a routine.
So a check that ran still runs as often, and one that did not run now runs once. This replaces the separate check of `CREATE TABLE AS`.

**Rejected.** A check before every statement alone [runs twice](domain-check-of-parameter-runs-twice.md); `TestVolatileDomainCheckRunsOnce` failed with it.
Removing the later checks in the binder would need a rule for casts, calls and each form of `INSERT`, `UPDATE` and `MERGE`, and a mistake there would store an invalid value.
Exempting every equal value would skip the check of a literal beside the parameter.

**Cost.** The error comes at Execute, not at Bind. A parameter that is stored in several rows is still checked for each, and the fields of a composite one are checked once more.
If the statement does not evaluate the parameter, its check replaces that of an equal value.

**Tests.** `proxy.TestVolatileDomainOfParameterIsCheckedWithoutEvaluation`, `TestCheckOfParameterReplacesNoCheckOfAnotherValue` and `parameters.grammar`.
