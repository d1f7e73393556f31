# The second use of a parameter skips a volatile domain check

Found by reading the code behind [the same omission in CREATE TABLE AS](create-table-as-stores-invalid-domain-value.md). `SELECT CASE WHEN price = 0 THEN $1::positive END, array_append(prices, $1) FROM seats` returns `{1,-1}`
if the domain's check calls a volatile function. `UPDATE` refuses to store that array.

**Cause.** Bind omits such a domain. The plan checks the use that gives the parameter its type, which here is not evaluated.

**Open.** A check before every statement [runs twice](domain-check-of-parameter-runs-twice.md) wherever the plan or the writer of a table has its own; `TestVolatileDomainCheckRunsOnce` failed with one before every `SELECT`.
A fix must check once at Bind and remove the others.

**Test.** `proxy.TestKnownBugSecondUseOfParameterSkipsVolatileDomainCheck`.
