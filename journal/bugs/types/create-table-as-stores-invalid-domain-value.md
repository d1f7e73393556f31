# CREATE TABLE AS stored a parameter that violates its domain

Found by an independent tester (a model). `CREATE TABLE copied AS SELECT array_append(prices, $1) FROM seats` stored `{1,-1}` in a column of type `positive[]`, if the domain's check called a volatile function. So did `lag` and `SELECT INTO`.

**Cause.** [Bind omits such a domain](domain-check-of-parameter-runs-twice.md), and the plan checks the use that gives the parameter its type. The inner query is bound a second time with the inferred types, so it had no such use.

**Fix.** The statement checks all its parameters before it runs. The first version did so for every `SELECT`, because `findInnerQuery` assumes a schema change; `TestVolatileDomainCheckRunsOnce` failed.

**Cost.** In these statements a check could run more than once, as for `$1::positive`. [A check before every statement](second-use-of-parameter-skips-volatile-domain-check.md) has since replaced this one.

**Test.** `proxy.TestCreateTableAsChecksDomainOfParameter`.
